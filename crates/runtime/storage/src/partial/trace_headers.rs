//! The headers that a sum of seismic traces keeps.

use std::io::Write;

use super::{Error, format::Partial, leaf::seismic_error};

/// The first part's, except that a trace is dead only if it is dead in every part. A migration marks
/// as dead all that its shot does not reach.
pub fn of_sum(parts: &[Partial]) -> Result<Vec<u8>, Error> {
    let damaged = |error| seismic_error(error, Error::Mismatch);
    let (first, later) = parts.split_first().expect("a sum has parts");
    let mut headers = read(first)?;
    for part in later {
        if !gridspan_seismic::has_dead_traces(&headers).map_err(damaged)? {
            break;
        }
        gridspan_seismic::revive(&mut headers, &read(part)?).map_err(damaged)?;
    }
    Ok(headers)
}

fn read(part: &Partial) -> Result<Vec<u8>, Error> {
    let mut headers = Vec::new();
    part.read(part.headers(), |bytes| headers.write_all(bytes))?;
    Ok(headers)
}
