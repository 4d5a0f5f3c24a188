/// What is wrong with a file. The caller knows the file's name, and adds it.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error("it is neither a SEG-Y nor an SU file")]
    UnknownFormat,
    #[error("it holds no traces")]
    NoTraces,
    #[error("it is truncated: it ends after {file_bytes} bytes, within its SEG-Y {part}")]
    TruncatedHeaders { part: &'static str, file_bytes: u64 },
    #[error(
        "it is truncated: trace {trace}, at byte {offset}, needs {needed} bytes and {left} are left"
    )]
    TruncatedTrace { trace: u64, offset: u64, needed: u64, left: u64 },
    #[error(
        "it is truncated or mislabelled: its header promises {promised} traces and it holds {found}"
    )]
    WrongTraceCount { promised: u64, found: u64 },
    #[error("it is not valid SEG-Y: {0}")]
    InvalidSegy(String),
    #[error("it is {found}, not {asked}")]
    OtherFormat { asked: &'static str, found: &'static str },
    #[error(
        "its bytes are swapped in pairs, as the constant at byte 3297 shows. Only big-endian and \
         little-endian SEG-Y is read: convert it to either"
    )]
    SwappedPairs,
    #[error(
        "it reads equally well as big-endian and as little-endian SU. Give its traces numbers, as \
         with `sushw key=tracl a=1 b=1`"
    )]
    EitherOrder,
    #[error("it can be read in two ways: as {0}, or as {1}. Correct its binary header")]
    TwoReadings(String, String),
    #[error(
        "its headers disagree on a trace's number of samples: {0}. The file is not whole traces of \
         any such length, so it is truncated, or none is right"
    )]
    UnknownLength(String),
    #[error(
        "by its binary header every trace has {samples} samples, but then no trace header is found \
         where trace {trace} should begin, at byte {offset}: the bytes there give {stated} samples. \
         Either its traces have another length, or it is several files end to end"
    )]
    NoTraceHeader { trace: u64, offset: u64, samples: u64, stated: u64 },
    #[error("no header says how many samples trace {trace}, at byte {offset}, has")]
    NoSamples { trace: u64, offset: u64 },
    #[error(
        "`{0}` is not a trace header key: give a name such as fldr, cdp or FieldRecord, \
         or a byte counted from 1 and a width, such as 189:4. Join up to four with commas"
    )]
    UnknownKey(String),
    #[error("the key lies beyond the {header_bytes} header bytes of trace {trace}")]
    KeyBeyondHeaders { trace: u64, header_bytes: usize },
    #[error(
        "it is not sorted by the key of --split: the value {value} comes back at trace {trace}, \
         after others. Sort it by that key, or choose the key that it is sorted by. If each stretch \
         of traces with one value is meant to be a chunk, add `:unsorted` to the key"
    )]
    KeyComesBack { value: crate::Value, trace: u64 },
    #[error(
        "the key of --split is never set: it is 0 in every trace, while {other} changes at trace \
         {trace}. Choose the key that tells its shots apart, or use --split file if it is one shot"
    )]
    KeyNeverSet { other: &'static str, trace: u64 },
    #[error(
        "its traces differ in scalco or scalel, so the key's value {value} at trace {trace} would \
         join two positions into one gather, or part one. Write the file with one scalar, or give \
         the key as a byte and a width, such as 73:4, to go by its bare number"
    )]
    ScalarsDiffer { value: crate::Value, trace: u64 },
    #[error("its chunks change size more than {0} times; split it into larger ones")]
    TooManyRuns(usize),
    #[error("only IBM and IEEE 4-byte floats can be summed, and its sample format is {0}")]
    NotFloats(u16),
    #[error("the kept trace headers are damaged")]
    DamagedHeaders,
    #[error("the number of samples is not what the kept trace headers call for")]
    WrongSampleCount,
}
