//! Refuses a key whose bare numbers would join two positions into one gather, or part one.

use crate::{Error, Key, Value, order::ByteOrder, traces::Trace};
use std::collections::HashMap;

/// The key's values so far, each with what it means once its scalars are applied.
#[derive(Default)]
pub(crate) struct Scalars {
    meanings: HashMap<Value, Value>,
    values: HashMap<Value, Value>,
}

impl Scalars {
    /// The key's value in this trace.
    pub fn value(&mut self, trace: &Trace, key: Key, order: ByteOrder) -> Result<Value, Error> {
        let header_bytes = trace.headers.len();
        let beyond = Error::KeyBeyondHeaders { trace: trace.number, header_bytes };
        let value = key.value(order, trace.headers).ok_or(beyond)?;
        if let Some(meaning) = key.meaning(order, trace.headers)
            && (*self.meanings.entry(value).or_insert(meaning) != meaning
                || *self.values.entry(meaning).or_insert(value) != value)
        {
            return Err(Error::ScalarsDiffer { value, trace: trace.number });
        }
        Ok(value)
    }
}
