//! Trace header keys, by name or by position.

use crate::{
    Error,
    meaning::Word,
    order::{ByteOrder, Field},
};
use std::{fmt, str::FromStr};

/// An inline, a crossline, an offset and an azimuth.
const MAX_WORDS: usize = 4;

/// The words that tell shots apart.
pub(crate) const SHOT_WORDS: [&str; 5] = ["fldr", "ep", "sp", "sx", "sy"];

/// The words of a trace's headers that tell one gather from the next, parted by commas.
///
/// Each is a name in SU or segyio (`fldr`, `FieldRecord`; case is ignored), the first byte of a
/// standard field counted from 1 (`9`), or any byte and a width of up to 8 (`11:3`). Bytes from 241
/// on lie in revision 2's additional trace headers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Key([Option<Word>; MAX_WORDS]);

/// The numbers that a trace has in a [`Key`]'s words. It is shown as a key is written, with commas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Value([Option<i64>; MAX_WORDS]);

impl Key {
    /// Whether it tells shots apart. Different shots in different files often have the same value.
    pub fn names_shots(self) -> bool {
        self.0.iter().flatten().any(|word| SHOT_WORDS.map(named).contains(&Some(word.field)))
    }

    /// `None` if the key lies beyond the headers.
    pub(crate) fn value(self, order: ByteOrder, headers: &[u8]) -> Option<Value> {
        let is_within = self.0.iter().flatten().all(|word| word.field.range().end <= headers.len());
        is_within.then(|| Value(self.0.map(|word| Some(word?.whole(order, headers)))))
    }

    /// What the first word means, once its scalar is applied. `None` if it lies beyond the headers.
    pub(crate) fn quantity(self, order: ByteOrder, headers: &[u8]) -> Option<f64> {
        let word = self.0[0].filter(|word| word.field.range().end <= headers.len())?;
        Some(word.quantity(order, headers))
    }

    /// As `value`, but a scaled word's number is in the order of its position, whatever its scalar.
    pub(crate) fn rank(self, order: ByteOrder, headers: &[u8]) -> Option<Value> {
        let rank = |word: Word| match word.position(order, headers) {
            // The bits of floats of one sign are in the order of their sizes.
            Some(position) => position.abs().to_bits().cast_signed() * position.signum() as i64,
            None => word.whole(order, headers),
        };
        self.value(order, headers).map(|_| Value(self.0.map(|word| word.map(rank))))
    }

    /// As `value`, with the bits of each scaled word's position. `None` if no word has a scalar.
    pub(crate) fn meaning(self, order: ByteOrder, headers: &[u8]) -> Option<Value> {
        let position = |word: Word| Some(word.position(order, headers)?.to_bits().cast_signed());
        self.0.into_iter().flatten().find_map(position)?;
        Some(Value(self.0.map(|word| position(word?).or(Some(word?.whole(order, headers))))))
    }
}

impl FromStr for Key {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let mut words = [None; MAX_WORDS];
        for (place, name) in text.split(',').map(str::trim).enumerate() {
            let word = named(name).map(Word::standard).or_else(|| positioned(name).map(Word::bare));
            let word = word.ok_or_else(|| Error::UnknownKey(name.to_owned()))?;
            // These lie where SEG-Y has a bin's coordinates.
            let is_su_grid = ["d1", "f1"].iter().any(|grid| grid.eq_ignore_ascii_case(name));
            let word = if is_su_grid { Word::bare(word.field) } else { word };
            *words.get_mut(place).ok_or_else(|| Error::UnknownKey(text.to_owned()))? = Some(word);
        }
        Ok(Self(words))
    }
}

impl Value {
    pub fn numbers(self) -> impl Iterator<Item = i64> {
        self.0.into_iter().flatten()
    }
}

impl fmt::Display for Value {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let numbers = Vec::from_iter(self.numbers().map(|number| number.to_string()));
        formatter.write_str(&numbers.join(","))
    }
}

fn named(text: &str) -> Option<Field> {
    let number = text.parse().ok();
    let (byte, width, _) = FIELDS.iter().find(|(byte, _, names)| {
        number == Some(*byte) || names.iter().any(|name| name.eq_ignore_ascii_case(text))
    })?;
    Some(Field::at(*byte, *width))
}

fn positioned(text: &str) -> Option<Field> {
    let (byte, width) = text.split_once(':')?;
    let (byte, width) = (byte.parse::<u16>().ok()?, width.parse().ok()?);
    (byte >= 1 && (1..=8).contains(&width)).then(|| Field::at(byte.into(), width))
}

/// First byte, width and names.
const FIELDS: &[(usize, usize, &[&str])] = &[
    (1, 4, &["tracl", "TRACE_SEQUENCE_LINE"]),
    (5, 4, &["tracr", "TRACE_SEQUENCE_FILE"]),
    (9, 4, &["fldr", "FieldRecord"]),
    (13, 4, &["tracf", "TraceNumber"]),
    (17, 4, &["ep", "EnergySourcePoint"]),
    (21, 4, &["cdp"]),
    (25, 4, &["cdpt", "CDP_TRACE"]),
    (29, 2, &["trid", "TraceIdentificationCode"]),
    (31, 2, &["nvs", "NSummedTraces"]),
    (33, 2, &["nhs", "NStackedTraces"]),
    (35, 2, &["duse", "DataUse"]),
    (37, 4, &["offset"]),
    (41, 4, &["gelev", "ReceiverGroupElevation"]),
    (45, 4, &["selev", "SourceSurfaceElevation"]),
    (49, 4, &["sdepth", "SourceDepth"]),
    (53, 4, &["gdel", "ReceiverDatumElevation"]),
    (57, 4, &["sdel", "SourceDatumElevation"]),
    (61, 4, &["swdep", "SourceWaterDepth"]),
    (65, 4, &["gwdep", "GroupWaterDepth"]),
    (69, 2, &["scalel", "ElevationScalar"]),
    (71, 2, &["scalco", "SourceGroupScalar"]),
    (73, 4, &["sx", "SourceX"]),
    (77, 4, &["sy", "SourceY"]),
    (81, 4, &["gx", "GroupX"]),
    (85, 4, &["gy", "GroupY"]),
    (89, 2, &["counit", "CoordinateUnits"]),
    (91, 2, &["wevel", "WeatheringVelocity"]),
    (93, 2, &["swevel", "SubWeatheringVelocity"]),
    (95, 2, &["sut", "SourceUpholeTime"]),
    (97, 2, &["gut", "GroupUpholeTime"]),
    (99, 2, &["sstat", "SourceStaticCorrection"]),
    (101, 2, &["gstat", "GroupStaticCorrection"]),
    (103, 2, &["tstat", "TotalStaticApplied"]),
    (105, 2, &["laga", "LagTimeA"]),
    (107, 2, &["lagb", "LagTimeB"]),
    (109, 2, &["delrt", "DelayRecordingTime"]),
    (111, 2, &["muts", "MuteTimeStart"]),
    (113, 2, &["mute", "MuteTimeEND"]),
    (115, 2, &["ns", "TRACE_SAMPLE_COUNT"]),
    (117, 2, &["dt", "TRACE_SAMPLE_INTERVAL"]),
    (119, 2, &["gain", "GainType"]),
    (121, 2, &["igc", "InstrumentGainConstant"]),
    (123, 2, &["igi", "InstrumentInitialGain"]),
    (125, 2, &["corr", "Correlated"]),
    (127, 2, &["sfs", "SweepFrequencyStart"]),
    (129, 2, &["sfe", "SweepFrequencyEnd"]),
    (131, 2, &["slen", "SweepLength"]),
    (133, 2, &["styp", "SweepType"]),
    (135, 2, &["stas", "SweepTraceTaperLengthStart", "stat"]),
    (137, 2, &["stae", "SweepTraceTaperLengthEnd"]),
    (139, 2, &["tatyp", "TaperType"]),
    (141, 2, &["afilf", "AliasFilterFrequency"]),
    (143, 2, &["afils", "AliasFilterSlope"]),
    (145, 2, &["nofilf", "NotchFilterFrequency"]),
    (147, 2, &["nofils", "NotchFilterSlope"]),
    (149, 2, &["lcf", "LowCutFrequency"]),
    (151, 2, &["hcf", "HighCutFrequency"]),
    (153, 2, &["lcs", "LowCutSlope"]),
    (155, 2, &["hcs", "HighCutSlope"]),
    (157, 2, &["year", "YearDataRecorded"]),
    (159, 2, &["day", "DayOfYear"]),
    (161, 2, &["hour", "HourOfDay"]),
    (163, 2, &["minute", "MinuteOfHour"]),
    (165, 2, &["sec", "SecondOfMinute"]),
    (167, 2, &["timbas", "TimeBaseCode"]),
    (169, 2, &["trwf", "TraceWeightingFactor"]),
    (171, 2, &["grnors", "GeophoneGroupNumberRoll1"]),
    (173, 2, &["grnofr", "GeophoneGroupNumberFirstTraceOrigField"]),
    (175, 2, &["grnlof", "GeophoneGroupNumberLastTraceOrigField"]),
    (177, 2, &["gaps", "GapSize"]),
    (179, 2, &["otrav", "OverTravel"]),
    (181, 4, &["cdpx", "CDP_X"]),
    (185, 4, &["cdpy", "CDP_Y"]),
    (189, 4, &["iline", "INLINE_3D"]),
    (193, 4, &["xline", "CROSSLINE_3D"]),
    (197, 4, &["sp", "ShotPoint"]),
    (201, 2, &["scalsp", "ShotPointScalar"]),
    (203, 2, &["trunit", "TraceValueMeasurementUnit"]),
    (205, 4, &["tdcm", "TransductionConstantMantissa"]),
    (209, 2, &["tdcp", "TransductionConstantPower"]),
    (211, 2, &["tdunit", "TransductionUnit"]),
    (213, 2, &["triden", "TraceIdentifier"]),
    (215, 2, &["sctrh", "ScalarTraceHeader"]),
    (217, 2, &["stype", "SourceType"]),
    (219, 4, &["sedm", "SourceEnergyDirectionMantissa"]),
    (223, 2, &["sede", "SourceEnergyDirectionExponent"]),
    (225, 4, &["smm", "SourceMeasurementMantissa"]),
    (229, 2, &["sme", "SourceMeasurementExponent"]),
    (231, 2, &["smunit", "SourceMeasurementUnit"]),
    (233, 4, &["uint1", "UnassignedInt1"]),
    (237, 4, &["uint2", "UnassignedInt2"]),
    // SU has its own use for the bytes from 181 on.
    (181, 4, &["d1"]),
    (185, 4, &["f1"]),
    (189, 4, &["d2"]),
    (193, 4, &["f2"]),
    (197, 4, &["ungpow"]),
    (201, 4, &["unscale"]),
    (205, 4, &["ntr"]),
    (209, 2, &["mark"]),
];
