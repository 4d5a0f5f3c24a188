//! Jobs. Each call has a runtime of its own, so that nothing runs in the program between calls.

use std::{
    ffi::{CStr, c_char, c_int},
    io::{self, Write},
    ptr, slice, thread,
};

use gridspan_client::{
    Client, Destination, Error, JobOptions, JobStatus, ResumeOptions, ValidJob, find_result,
};

use crate::{
    code,
    collected::{destination, fetch_files},
    failed, null, sigpipe,
};

/// As much as a program's main thread usually has. Its own thread-local values come out of this too.
const STACK_BYTES: usize = 8 << 20;

/// # Safety
/// The pointers are as `gridspan.h` says.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn gridspan_run(
    options: *const *const c_char,
    result: *mut u8,
    capacity: usize,
    result_bytes: *mut u64,
) -> c_int {
    with_client(async |client| {
        // SAFETY: the header asks this of the caller.
        let (job, mut result_bytes) = unsafe { (job(options)?, result_bytes.as_mut()) };
        let destination = Destination::of_new(&job);
        let is_folder = destination.as_ref().is_some_and(|place| place.printed().is_none());
        if job.output_path.is_some() && !is_folder {
            let why = "--output: gridspan_run puts the result in your buffer, and writes no file";
            return Err(Error::Invalid(why.into()));
        }
        destination.as_ref().map(|place| place.open().map(drop)).transpose()?;
        submit(&client, &job).await?;
        let status = wait(&client, &job.id, result_bytes.as_deref_mut()).await?;
        if let Some(destination) = destination {
            // SAFETY: as above.
            return unsafe {
                fetch_files(&client, &status, &destination, (result, capacity), result_bytes)
            }
            .await;
        }
        if status.job_record.progress.is_kept {
            return Client::result_of(&status).map(drop);
        }
        // SAFETY: as above.
        unsafe { collect(&client, &status, result, capacity) }.await
    })
}

/// # Safety
/// The pointers are as `gridspan.h` says.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn gridspan_submit(options: *const *const c_char, id: *mut u8) -> c_int {
    with_client(async |client| {
        // SAFETY: the header asks this of the caller.
        let job = unsafe { job(options) }?;
        if !id.is_null() {
            let text = format!("{}\0", job.id);
            // SAFETY: `GRIDSPAN_ID_BYTES` holds the longest id that a checked job can have.
            unsafe { ptr::copy_nonoverlapping(text.as_ptr(), id, text.len()) };
        }
        submit(&client, &job).await
    })
}

async fn submit(client: &Client, job: &ValidJob) -> Result<(), Error> {
    for warning in client.submit(job).await?.warnings {
        let _ = writeln!(io::stderr(), "gridspan: job {}: warning: {warning}", job.id);
    }
    Ok(())
}

/// # Safety
/// The pointers are as `gridspan.h` says.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn gridspan_wait(id: *const c_char, result_bytes: *mut u64) -> c_int {
    with_client(async |client| {
        // SAFETY: the header asks this of the caller.
        let (id, result_bytes) = unsafe { (text(id)?, result_bytes.as_mut()) };
        Client::result_of(&wait(&client, &id, result_bytes).await?).map(drop)
    })
}

/// # Safety
/// The pointers are as `gridspan.h` says.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn gridspan_fetch(
    id: *const c_char,
    result: *mut u8,
    capacity: usize,
) -> c_int {
    with_client(async |client| {
        // SAFETY: the header asks this of the caller.
        let id = unsafe { text(id) }?;
        let status = status_for_bytes(&client, &id).await?;
        match destination(&status, ".") {
            Some(place) => {
                // SAFETY: as above.
                unsafe { fetch_files(&client, &status, &place, (result, capacity), None) }.await
            }
            // SAFETY: as above.
            None => unsafe { collect(&client, &status, result, capacity) }.await,
        }
    })
}

/// # Safety
/// The pointers are as `gridspan.h` says.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn gridspan_fetch_files(
    id: *const c_char,
    folder: *const c_char,
    printed: *mut u8,
    capacity: usize,
    printed_bytes: *mut u64,
) -> c_int {
    with_client(async |client| {
        // SAFETY: the header asks this of the caller.
        let (id, folder, printed_bytes) = unsafe {
            (text(id)?, text(folder).map_err(|_| null("folder"))?, printed_bytes.as_mut())
        };
        let status = client.status(&id).await?;
        let why = || Error::Invalid(format!("job {id} collects no files: use gridspan_fetch"));
        let place = destination(&status, &folder).ok_or_else(why)?;
        // SAFETY: as above.
        unsafe { fetch_files(&client, &status, &place, (printed, capacity), printed_bytes) }.await
    })
}

/// # Safety
/// The pointers are as `gridspan.h` says.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn gridspan_fetch_named(
    id: *const c_char,
    name: *const c_char,
    result: *mut u8,
    capacity: usize,
    result_bytes: *mut u64,
) -> c_int {
    with_client(async |client| {
        // SAFETY: the header asks this of the caller.
        let (id, name, result_bytes) =
            unsafe { (text(id)?, text(name).map_err(|_| null("name"))?, result_bytes.as_mut()) };
        let bytes = find_result(&status_for_bytes(&client, &id).await?, &name)
            .map(|it| it.end - it.start)?;
        result_bytes.into_iter().for_each(|length| *length = bytes);
        // SAFETY: as above.
        client.fetch_named(&id, &name, unsafe { buffer(result, capacity, bytes) }?).await
    })
}

/// # Safety
/// The pointers are as `gridspan.h` says.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn gridspan_fetch_range(
    id: *const c_char,
    name: *const c_char,
    offset: u64,
    result: *mut u8,
    bytes: usize,
) -> c_int {
    with_client(async |client| {
        // SAFETY: the header asks this of the caller.
        let status = status_for_bytes(&client, &unsafe { text(id) }?).await?;
        // SAFETY: as above.
        let name = (!name.is_null()).then(|| unsafe { text(name) }).transpose()?;
        let end = offset.saturating_add(bytes as u64);
        let range = gridspan_client::find_range(&status, name.as_deref(), offset, Some(end))?;
        // SAFETY: as above.
        client.fetch_range(&status, range, unsafe { buffer(result, bytes, bytes as u64) }?).await
    })
}

/// # Safety
/// The pointers are as `gridspan.h` says.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn gridspan_fetch_partial(
    id: *const c_char,
    result: *mut u8,
    capacity: usize,
    result_bytes: *mut u64,
) -> c_int {
    with_client(async |client| {
        // SAFETY: the header asks this of the caller.
        let (id, result_bytes) = unsafe { (text(id)?, result_bytes.as_mut()) };
        if destination(&status_for_bytes(&client, &id).await?, ".").is_some() {
            let why = "is files: `gridspan fetch --partial` brings those that are saved";
            return Err(Error::Invalid(format!("the result of job {id} {why}")));
        }
        let mut bytes = Vec::new();
        let outcome = client.fetch_partial(&id, &mut bytes).await.map(drop);
        outcome.clone().or_else(Error::unless_incomplete)?;
        result_bytes.into_iter().for_each(|length| *length = bytes.len() as u64);
        // SAFETY: as above.
        unsafe { buffer(result, capacity, bytes.len() as u64) }?.copy_from_slice(&bytes);
        outcome
    })
}

/// # Safety
/// The pointers are as `gridspan.h` says.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn gridspan_resume(id: *const c_char, skip_failed: i64) -> c_int {
    with_client(async |client| {
        let options =
            ResumeOptions { skip_failed: skip_failed.try_into().ok(), ..Default::default() };
        // SAFETY: the header asks this of the caller.
        client.resume(&unsafe { text(id) }?, options).await.map(drop)
    })
}

/// # Safety
/// The pointers are as `gridspan.h` says.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn gridspan_resume_with(
    id: *const c_char,
    options: *const *const c_char,
) -> c_int {
    with_client(async |client| {
        // SAFETY: the header asks this of the caller.
        let (id, options) = unsafe { (text(id)?, words(options)?) };
        client.resume(&id, ResumeOptions::from_words(options)?).await.map(drop)
    })
}

/// # Safety
/// The pointers are as `gridspan.h` says.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn gridspan_cancel(id: *const c_char) -> c_int {
    // SAFETY: the header asks this of the caller.
    with_client(async |client| client.cancel(&unsafe { text(id) }?).await.map(drop))
}

/// The status of a job whose result is to be copied as bare bytes.
async fn status_for_bytes(client: &Client, id: &str) -> Result<JobStatus, Error> {
    let status = client.status(id).await?;
    Client::require_users_byte_order(&status).map(|()| status)
}

/// Waits until the job has a saved result, which may lack chunks, or has kept its outputs.
async fn wait(client: &Client, id: &str, bytes: Option<&mut u64>) -> Result<JobStatus, Error> {
    let status = client.watch(id, |_| {}).await?;
    let is_kept = status.job_record.progress.is_kept;
    let saved_bytes = if is_kept { 0 } else { Client::output_of(&status)?.bytes };
    warn(id, status.job_record.progress.warning());
    bytes.into_iter().for_each(|bytes| *bytes = saved_bytes);
    Ok(status)
}

pub fn warn(id: &str, warning: Option<String>) {
    if let Some(text) = warning {
        // `eprintln!` would abort the program if its standard error cannot be written.
        let _ = writeln!(io::stderr(), "gridspan: job {id}: {text}");
    }
}

/// # Safety
/// As for [`buffer`].
async unsafe fn collect(
    client: &Client,
    status: &JobStatus,
    result: *mut u8,
    capacity: usize,
) -> Result<(), Error> {
    let saved = Client::output_of(status)?;
    // SAFETY: the caller lends `capacity` bytes.
    let sink = unsafe { buffer(result, capacity, saved.bytes) }?;
    client.collect(&status.spec.name, saved, &mut &mut *sink).await?;
    let output = gridspan_client::output_kind(status);
    let warning = gridspan_client::overflow_warning(output, &status.job_record.progress, sink);
    warn(&status.spec.name, warning);
    Client::result_of(status).map(drop)
}

/// A call, which holds the caller's pointers.
struct Call<F>(F);

// SAFETY: it holds only numbers and pointers to plain memory, and the caller waits until it has ended.
unsafe impl<F> Send for Call<F> {}

impl<F: AsyncFnOnce(Client) -> Result<(), Error>> Call<F> {
    fn make(self) -> Result<(), Error> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let call = async { self.0(Client::from_environment()?).await };
        sigpipe::suppressed(|| runtime.map_err(failed)?.block_on(call))
    }
}

/// Makes the call on a thread of its own. The caller's may have a small stack, or be in `exit`, where
/// its thread-local values are gone.
fn with_client(call: impl AsyncFnOnce(Client) -> Result<(), Error>) -> c_int {
    let call = Call(call);
    code(thread::scope(|scope| {
        let thread = thread::Builder::new().stack_size(STACK_BYTES);
        let running = thread.spawn_scoped(scope, || call.make()).map_err(failed)?;
        running.join().expect("a panic ends the process")
    }))
}

/// # Safety
/// `options` is null, or an array of C strings that ends with a null pointer.
unsafe fn job(options: *const *const c_char) -> Result<ValidJob, Error> {
    // SAFETY: the caller promises the same.
    JobOptions::from_words(unsafe { words(options) }?)?.check()
}

/// # Safety
/// `options` is null, or an array of C strings that ends with a null pointer.
unsafe fn words(options: *const *const c_char) -> Result<Vec<String>, Error> {
    if options.is_null() {
        return Err(null("options"));
    }
    // SAFETY: the list holds strings, and ends with a null pointer.
    let words = (0..).map(|at| unsafe { *options.add(at) }).take_while(|word| !word.is_null());
    // SAFETY: each entry before the null pointer is a C string.
    words.map(|word| unsafe { text(word) }).collect()
}

/// # Safety
/// `text` is null or a C string.
unsafe fn text(text: *const c_char) -> Result<String, Error> {
    if text.is_null() {
        return Err(null("id"));
    }
    // SAFETY: it is a C string.
    let text = unsafe { CStr::from_ptr(text) };
    text.to_str().map(str::to_owned).map_err(|_| Error::Invalid(format!("{text:?} is not UTF-8")))
}

/// # Safety
/// `start` is null, or holds `capacity` writable bytes that nothing else uses during `'a`.
pub unsafe fn buffer<'a>(
    start: *mut u8,
    capacity: usize,
    needed: u64,
) -> Result<&'a mut [u8], Error> {
    match needed {
        0 => Ok(&mut []),
        _ if start.is_null() => Err(null("result")),
        _ if needed > capacity as u64 => {
            Err(Error::Invalid(format!("the result has {needed} bytes, and the buffer {capacity}")))
        }
        // SAFETY: the caller lends `capacity` bytes.
        _ => Ok(unsafe { slice::from_raw_parts_mut(start, needed as usize) }),
    }
}
