//! Kernels' outputs and partials' files, checked, combined and made into a result.
#![no_main]

use std::{fs, io, ops::Range};

use gridspan_model::{
    Digest, InputDigest, JobId, PartialId, Tree, codec,
    job::{Cell, NamedResult, Operator, Output, TraceFormat},
};
use gridspan_storage::partial::Partials;

const JOB: JobId = JobId(1);

#[derive(serde::Deserialize)]
enum Leaf<'a> {
    Output(&'a [u8]),
    Windows(Vec<(u64, u64, &'a [u8])>),
    File(&'a [u8]),
    /// A file whose checksums are right, whatever its index says.
    Sealed {
        body: &'a [u8],
        data_bytes: u64,
        cells: Range<u64>,
        marks: Option<Vec<Mark>>,
    },
}

// The same layout as the store's own index.
#[derive(serde::Serialize)]
struct Index {
    job: JobId,
    id: PartialId,
    contents: Contents,
    checksums: Vec<u32>,
}

#[derive(Default, serde::Serialize)]
struct Contents {
    data_bytes: u64,
    cells: Range<u64>,
    marks: Option<Vec<Mark>>,
    first_nan: Option<u64>,
    inputs: InputDigest,
}

#[derive(serde::Serialize, serde::Deserialize)]
struct Mark {
    first_cell: u64,
    offset: u64,
}

fn output(choice: u8) -> Output {
    let operator = Operator::Sum;
    match choice % 7 {
        0 => Output::Cells { operator, cell: Cell::I32, cells: 100, windows: true },
        1 => Output::Cells { operator, cell: Cell::F64, cells: 2, windows: false },
        2 => Output::Traces { operator, format: TraceFormat::Su },
        3 => Output::Traces { operator, format: TraceFormat::Segy },
        4 => Output::Concat,
        _ => {
            let named = |cell| NamedResult { name: "a".into(), operator, cell, shape: vec![3] };
            let results = [Cell::F32, Cell::F64].map(named).into();
            Output::Named { since: Default::default(), results, windows: choice % 7 == 5 }
        }
    }
}

fn adopt(partials: &Partials, chunk: u64, leaf: Leaf) -> bool {
    let (id, file) = (PartialId::leaf(chunk), partials.scratch().unwrap());
    let is_output = matches!(leaf, Leaf::Output(_) | Leaf::Windows(_));
    let bytes = match leaf {
        Leaf::Output(bytes) | Leaf::File(bytes) => bytes.to_vec(),
        Leaf::Windows(windows) => {
            let window = |&(first, count, cells): &(u64, u64, &[u8])| {
                [&first.to_le_bytes(), &count.to_le_bytes(), cells].concat()
            };
            windows.iter().flat_map(window).collect()
        }
        Leaf::Sealed { body, data_bytes, cells, marks } => {
            let checksums: Vec<_> = body.chunks(64 << 10).map(crc32fast::hash).collect();
            let index = codec::encode(&Index {
                job: JOB,
                id,
                contents: Contents { data_bytes, cells, marks, ..Contents::default() },
                checksums,
            });
            let [length, checksum] = [index.len() as u32, crc32fast::hash(&index)];
            [body, &index, &length.to_le_bytes(), &checksum.to_le_bytes(), b"GSP2"].concat()
        }
    };
    fs::write(&file, bytes).unwrap();
    if is_output {
        partials.adopt_leaf(chunk, Digest([0; 32]), file)
    } else {
        // It arrives as a holder would send it, if that can open it at all.
        file.persist(partials.path(id)).unwrap();
        partials.open(id).and_then(|sent| {
            let mut incoming = partials.receive(id, &sent.encoded_index()?, sent.body_bytes())?;
            incoming.append(&std::fs::read(partials.path(id))?[..sent.body_bytes() as usize])?;
            partials.adopt(incoming)
        })
    }
    .is_ok()
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Ok((choice, left, right)) = postcard::from_bytes(input) else { return };
    let (folder, tree) = (tempfile::tempdir().unwrap(), Tree::new(2));
    let partials = Partials::new(folder.path().into(), JOB, tree, output(choice)).unwrap();
    if adopt(&partials, 0, left) && adopt(&partials, 1, right) {
        let leaves = [0, 1].map(PartialId::leaf);
        let _ = partials.finish(&leaves, io::sink());
        if partials.combine(tree.root(), &leaves).is_ok() {
            let _ = partials.finish(&[tree.root()], io::sink());
        }
    }
});
