//! SEG-Y's extended textual headers and trailers, which are blocks of ASCII or EBCDIC.

use std::io::{Read, Seek, SeekFrom};
use std::ops::Range;

use crate::Error;

pub(crate) const BLOCK_BYTES: u64 = 3200;

/// What ends a variable number of extended textual headers, in ASCII and EBCDIC, as [`squeeze`]d.
const END_TEXT: [&[u8]; 2] =
    [b"((SEG:ENDTEXT))", b"\x4d\x4d\xe2\xc5\xc7\x7a\xc5\xd5\xc4\xe3\xc5\xe7\xe3\x5d\x5d"];

/// Padding, tabs, and ends of lines, pages and files, in either code. Traces are full of the others.
const CONTROLS_IN_TEXT: [u8; 8] = [0, 0x05, b'\t', b'\n', 0x0c, b'\r', 0x15, 0x1a];

/// A letter of UTF-8 can become a control code on its way to EBCDIC. A block of samples has hundreds.
const MOST_STRAY_CONTROLS: usize = 32;

/// Where the text ends that a header says is in `claimed`. A stanza may hold any bytes, so from the
/// first of those the claim is believed.
pub(crate) fn end_within(file: &mut (impl Read + Seek), claimed: Range<u64>) -> Result<u64, Error> {
    for start in claimed.clone().step_by(BLOCK_BYTES as usize) {
        let block = read_block(file, start..claimed.end)?;
        if block.is_empty() || END_TEXT.iter().any(|stanza| block.starts_with(&stanza[..2])) {
            break;
        }
        let is_foreign = |byte: &&u8| **byte < b' ' && !CONTROLS_IN_TEXT.contains(byte);
        // No trace header is without zeros.
        let tolerated = if block.contains(&0) { 0 } else { MOST_STRAY_CONTROLS };
        if block.iter().filter(is_foreign).count() > tolerated {
            return Ok(start);
        }
    }
    Ok(claimed.end)
}

/// Where the block ends that has the stanza `((SEG: EndText))`.
pub(crate) fn end_of_stanzas(
    file: &mut (impl Read + Seek),
    within: Range<u64>,
) -> Result<Option<u64>, Error> {
    for start in within.clone().step_by(BLOCK_BYTES as usize) {
        let block = read_block(file, start..within.end)?;
        let squeezed = [
            squeeze(&block, b' ', |byte| byte.to_ascii_uppercase()),
            squeeze(&block, 0x40, ebcdic_uppercase),
        ];
        let mut codes = squeezed.iter().zip(END_TEXT);
        if codes.any(|(text, stanza)| text.windows(stanza.len()).any(|part| part == stanza)) {
            return Ok(Some(start + BLOCK_BYTES));
        }
    }
    Ok(None)
}

/// The first block of `bytes`, or as much of it as the file has.
fn read_block(file: &mut (impl Read + Seek), bytes: Range<u64>) -> Result<Vec<u8>, Error> {
    let mut block = Vec::with_capacity(BLOCK_BYTES as usize);
    file.seek(SeekFrom::Start(bytes.start))?;
    file.take(BLOCK_BYTES.min(bytes.end - bytes.start)).read_to_end(&mut block)?;
    Ok(block)
}

/// Stanza names ignore case and spaces.
fn squeeze(text: &[u8], space: u8, uppercase: fn(u8) -> u8) -> Vec<u8> {
    text.iter().copied().filter(|byte| *byte != space).map(uppercase).collect()
}

fn ebcdic_uppercase(byte: u8) -> u8 {
    if (0x81..=0xa9).contains(&byte) { byte + 0x40 } else { byte }
}
