//! Follows one chunk of a job: reads its log, or brings it to this machine to be debugged.

use std::{
    collections::HashMap,
    ffi::OsStr,
    fs::{self, File, OpenOptions},
    io::{Seek, SeekFrom, Write},
    ops::Range,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::Arc,
};

use gridspan_executor::{
    Runner, Setup, Slots, Task,
    host::Hardware,
    sandbox::{Command, Isolation, Policy},
};
use gridspan_model::{
    Capacity, Chunk, InputDigest,
    config::NodeConfig,
    job::{
        Boxes, ChunkLocation, Crop, Divisible, Listing, Malformed, Origin, Segment, Selection,
        SiteFile,
    },
    software::Software,
    status::Outcome,
};
use gridspan_protocol::{call::ChunkLogs, client_api::ApiRequest, usage::Attempts};
use gridspan_software::Contents;
use gridspan_storage::input::Label;

use crate::{
    Client, Error, Location, OutputFile, local::WRAPPER, resume::can_be_hashed, survey::WantedInput,
};

impl Client {
    /// What each attempt at the chunk of this number has written to its standard error so far.
    pub async fn chunk_logs(&self, id: &str, number: u64) -> Result<ChunkLogs, Error> {
        self.chunk_of(id, number).await?;
        let request = ApiRequest::ChunkLogs { job: id.into(), chunk: number };
        self.retry_from_start(|| self.gateways.call_in_bulk(&request)).await
    }

    /// Every attempt at the job's chunks that has ended, by site.
    pub async fn attempts(&self, id: &str) -> Result<Attempts, Error> {
        let request = ApiRequest::Attempts { job: id.into() };
        self.retry_from_start(|| self.gateways.call_in_bulk(&request)).await
    }

    /// Makes `folder`, with the chunk's `input`, the job's `files` and a script, `run`. Returns the
    /// files that have been touched since the job read them, and of which it has left no digest.
    pub async fn bring_chunk(
        &self,
        id: &str,
        number: u64,
        folder: &Path,
    ) -> Result<Vec<PathBuf>, Error> {
        OutputFile::require_here(folder)?;
        let (work, chunk) = self.chunk_of(id, number).await?;
        if work.kernel.software == Some(Software::Root) {
            let why = "its software is a root file system, which a script cannot enter";
            let advice = format!("give its command again with `--local --chunks {number}`");
            return Err(Error::Invalid(format!("job {id}: {why}: {advice}")));
        }
        let failed = |error| Error::in_file(folder, error);
        let folder =
            &fs::create_dir(folder).and_then(|()| folder.canonicalize()).map_err(failed)?;
        let filling = async {
            self.fill(folder, id, &work, chunk).await?;
            Box::pin(self.require_as_read(id, &work, chunk)).await
        };
        filling.await.inspect_err(|_| drop(fs::remove_dir_all(folder)))
    }

    /// Holds each touched file against the job's digests. Returns those that it has none of.
    async fn require_as_read(
        &self,
        id: &str,
        work: &Divisible,
        chunk: Chunk,
    ) -> Result<Vec<PathBuf>, Error> {
        let status = self.status(id).await?;
        let changed = |file: &SiteFile, what| {
            Error::in_file(&file.path, format!("{what} has changed since job {id} read it"))
        };
        let mut doubtful = Vec::new();
        for (number, named) in work.file_ids().zip(&work.files) {
            if let Origin::Exported(file) = &named.origin
                && self.is_touched(file).await?
            {
                match status.file_digests.iter().find(|(read, _)| *read == number) {
                    None => doubtful.push(file.path.clone()),
                    Some(&(_, digest)) if self.inspect_again(file).await?.1 == digest => {}
                    Some(_) => return Err(changed(file, "it")),
                }
            }
        }
        if !work.survey.is_exported() {
            return Ok(doubtful);
        }
        let (listing, selection) = self.manifest(id, &work.survey.manifest).await?;
        let (own, _) = listing.only(&(chunk..chunk + 1).into())?;
        let file = own.segments().next().ok_or(Malformed)??.input.file;
        if self.is_touched(&file).await? {
            let is_whole = matches!(status.outcome, Some(Outcome::Saved(_))) && can_be_hashed(work);
            let Some(read) = status.job_record.progress.inputs.filter(|_| is_whole) else {
                doubtful.push(file.path);
                return Ok(doubtful);
            };
            match self.digest_now(&listing, selection).await? {
                Some(now) if now == read => {}
                Some(_) => return Err(changed(&file, "it, or the rest of the input,")),
                None => doubtful.push(file.path),
            }
        }
        Ok(doubtful)
    }

    /// Of the chunks of the files that the job has `listed`. `None` if some have gone, or have plainly been edited.
    async fn digest_now(
        &self,
        listed: &Listing,
        selection: Selection,
    ) -> Result<Option<InputDigest>, Error> {
        let Ok(now) = self.list(&WantedInput::whole(selection), true).await? else {
            return Ok(None);
        };
        // A `chmod` leaves the lower half of a stamp.
        let key = |chunk: ChunkLocation| {
            (chunk.file.site, chunk.file.path, chunk.file.stamp as u32, chunk.range)
        };
        let chunks = |listing: &Listing| -> Result<Vec<_>, Malformed> {
            let segments = listing.segments().collect::<Result<Vec<_>, _>>()?;
            Ok(segments.iter().flat_map(Segment::chunks).map(key).collect())
        };
        let known: HashMap<_, _> = chunks(&now.listing)?.into_iter().zip(now.digests).collect();
        let digests = chunks(listed)?.into_iter().map(|chunk| known.get(&chunk).copied());
        Ok(digests.collect::<Option<Vec<_>>>().map(|digests| InputDigest::of_all(&digests)))
    }

    async fn is_touched(&self, file: &SiteFile) -> Result<bool, Error> {
        let location = Location { site: Some(file.site), path: file.path.clone() };
        Ok(self.exported(&location, false).await?.0.stamp != file.stamp)
    }

    async fn chunk_of(&self, id: &str, number: u64) -> Result<(Arc<Divisible>, Chunk), Error> {
        let work = self.status(id).await?.spec.work.divisible().cloned();
        let found = work.and_then(|work| Some((work.clone(), work.survey.chunk_numbered(number)?)));
        found.ok_or_else(|| Error::Invalid(format!("job {id} has no chunk {number}")))
    }

    async fn fill(
        &self,
        folder: &Path,
        id: &str,
        work: &Divisible,
        chunk: Chunk,
    ) -> Result<(), Error> {
        let (mut task, files) = (Task::from(work.survey.number_of(chunk)), folder.join("files"));
        fs::create_dir(&files).map_err(Error::unwritable)?;
        let input = create(&folder.join("input"), 0o644)?;
        if !work.survey.has_no_input {
            let path = self.copy(&ApiRequest::Chunk { job: id.into(), chunk }, &input, 0).await?;
            task.variables = Label::read(work, &path, &input).variables(work);
        }
        for file in work.files.iter().filter(|file| work.crop_of(&file.name).is_none()) {
            let copy = create(&files.join(&file.name), 0o755)?;
            self.copy_file(id, &file.name, 0..file.origin.bytes(), &copy).await?;
        }
        for crop in &work.crops {
            self.cut_box(&files, id, (work, crop), &mut task).await?;
        }
        let whole = work.files.iter().filter(|file| work.is_given_whole(&file.name));
        let names = whole.map(|file| &file.name).chain(work.crops.iter().map(|crop| &crop.name));
        let paths = names.map(|name| (name.clone(), files.join(name)));
        let contents =
            Contents::unpack(&work.kernel, paths, folder, None, &WRAPPER.map(String::from));
        let contents = contents.map_err(Error::unwritable)?;
        let mut hardware =
            Hardware::discover(&NodeConfig { pin: Some(false), ..Default::default() });
        let cores = work.needs.on(hardware.capacity()).cores;
        hardware.cores = cores;
        let scratch = tempfile::tempdir_in(folder).map_err(Error::unwritable)?;
        let runner = Runner::new(Setup {
            kernel: work.kernel.clone(),
            acceptance: work.acceptance.clone(),
            files: contents.files.clone(),
            software: contents.software.clone(),
            box_folder: None,
            chunks: work.told_chunks(),
            site: self.site,
            policy: Policy {
                isolation: Isolation::None,
                scratch: scratch.path().into(),
                ..Policy::default()
            },
            slots: Slots::new(hardware),
            demand: Capacity { cores, ..Capacity::default() },
            environment_file: None,
        });
        let prepared =
            runner.prepare(&task).await.map_err(|why| Error::Invalid(why.to_string()))?;
        runner.furnish(folder).map_err(|why| Error::Invalid(why.to_string()))?;
        // Dropping it would remove the folders that were unpacked.
        std::mem::forget(contents);
        let script = script(&prepared.command, folder, scratch.path());
        create(&folder.join("run"), 0o755)?.write_all(script.as_bytes()).map_err(Error::unwritable)
    }

    /// Fetches only the stretch of the array that the box lies in.
    async fn cut_box(
        &self,
        files: &Path,
        id: &str,
        (work, crop): (&Divisible, &Crop),
        task: &mut Task,
    ) -> Result<(), Error> {
        let tiling = &crop.tiling;
        let text = fs::read(files.join(Crop::boxes_file(&crop.name))).map_err(Error::unwritable)?;
        let boxes = Boxes::parse(&text, &tiling.shape, work.survey.input_chunks());
        let region = boxes.map_err(Error::Invalid)?.of(task.number).to_vec();
        let array = tempfile::tempfile_in(files).map_err(Error::unwritable)?;
        array.set_len(tiling.bytes()).map_err(Error::unwritable)?;
        let layer_bytes = tiling.bytes() / tiling.shape[0];
        let layers = region[0].start * layer_bytes..region[0].end * layer_bytes;
        self.copy_file(id, &crop.name, layers, &array).await?;
        let tile = |tile| tiling.gather(tile, |bytes, at| array.read_exact_at(bytes, at));
        task.add_box(crop, &region, files, tile).map_err(Error::unwritable)?;
        let (name, cut) = task.files().last().expect("it was just added");
        fs::hard_link(cut, files.join(name)).map_err(Error::unwritable)
    }

    async fn copy_file(
        &self,
        id: &str,
        name: &str,
        range: Range<u64>,
        sink: &File,
    ) -> Result<(), Error> {
        if range.is_empty() {
            return Ok(());
        }
        let start = range.start;
        let request = ApiRequest::File { job: id.into(), name: name.into(), range };
        self.copy(&request, sink, start).await.map(drop)
    }

    /// Returns the path of the exported file that the bytes are from.
    pub(crate) async fn copy(
        &self,
        request: &ApiRequest,
        sink: &File,
        offset: u64,
    ) -> Result<PathBuf, Error> {
        let copy = || async move {
            let (mut sink, mut connection) = (sink, self.gateways.open(request).await?);
            let (path, bytes) = connection.answer().await?;
            sink.seek(SeekFrom::Start(offset)).map_err(Error::unwritable)?;
            connection
                .receive_bytes(bytes, |step| sink.write_all(step).map_err(Error::unwritable))
                .await?;
            Ok(path)
        };
        self.retry_from_start(copy).await
    }
}

fn create(path: &Path, mode: u32) -> Result<File, Error> {
    let file = OpenOptions::new().read(true).write(true).create_new(true).mode(mode).open(path);
    file.map_err(|error| Error::in_file(path, error))
}

/// The user's own GPUs and temporary folders take the place of a slot's, which are in `scratch`.
fn script(command: &Command, folder: &Path, scratch: &Path) -> String {
    let quote = |word: &OsStr| format!("'{}'", word.to_string_lossy().replace('\'', r"'\''"));
    let mut script = String::from(
        "#!/bin/sh\n\
         # Runs one chunk, from `input` to `output`. Any arguments go in front of the kernel, as in\n\
         # `./run valgrind`. `./run gdb` leaves the terminal to the debugger.\n",
    );
    script += &format!("cd {} || exit\n", quote(folder.as_os_str()));
    for (name, value) in &command.environment {
        if name != "CUDA_VISIBLE_DEVICES"
            && name != "CUDA_DEVICE_ORDER"
            && !Path::new(value).starts_with(scratch)
        {
            script += &format!("export {}={}\n", quote(name), quote(value));
        }
    }
    if command.environment.contains_key(OsStr::new("GRIDSPAN_CHECKPOINT")) {
        script += "export GRIDSPAN_CHECKPOINT=\"$(mktemp -d \"$PWD/checkpoint-XXXXXX\")\"\n";
    }
    // The wrapper of an image file names the kernel's working folder.
    let own = command.directory.to_string_lossy();
    let here = |word: &OsStr| word.to_string_lossy().replace(&*own, &folder.to_string_lossy());
    let arguments = command.arguments[1..].iter().map(|word| quote(here(word).as_ref()) + " ");
    let (program, rest) =
        (quote(&command.program), String::from_iter(arguments) + "<input >output");
    let for_gdb = quote(format!("set args {rest}").as_ref());
    script += &format!("[ \"${{1-}}\" = gdb ] && exec \"$@\" -ex {for_gdb} {program}\n");
    script + &format!("exec \"$@\" {program} {rest}\n")
}
