//! Trace header keys, by name or by position.

use crate::{
    Error,
    order::{ByteOrder, Field},
};
use std::str::FromStr;

/// The bytes of a trace's headers that tell one gather from the next.
///
/// Parsed from a name in SU or segyio (`fldr`, `FieldRecord`; case is ignored), the first byte of a
/// standard field counted from 1 (`9`), or any byte and a width of up to 8 (`11:3`). Bytes from 241
/// on lie in revision 2's additional trace headers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Key(Field);

impl Key {
    /// Whether it tells shots apart. Different shots in different files often have the same value.
    pub fn names_shots(self) -> bool {
        ["fldr", "ep", "sp", "sx", "sy"].map(named).contains(&Some(self.0))
    }

    /// `None` if the key lies beyond the headers.
    pub(crate) fn value(self, order: ByteOrder, headers: &[u8]) -> Option<i64> {
        headers.get(self.0.range()).map(|_| order.signed(headers, self.0))
    }
}

impl FromStr for Key {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let field = named(text).or_else(|| positioned(text));
        field.map(Self).ok_or_else(|| Error::UnknownKey(text.to_owned()))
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
