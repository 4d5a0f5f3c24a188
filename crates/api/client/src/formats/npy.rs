//! The header of NumPy's file of one array.

use gridspan_model::job::{Cell, NamedResult};

const MAGIC: &[u8] = b"\x93NUMPY\x01\x00";

/// The cells begin at a multiple of this, so that they can be mapped.
const ALIGNMENT: usize = 64;

pub fn header(array: &NamedResult) -> Vec<u8> {
    let kind = match array.cell {
        Cell::F32 | Cell::F64 => 'f',
        Cell::I32 | Cell::I64 => 'i',
        Cell::U32 | Cell::U64 => 'u',
        Cell::C64 | Cell::C128 => 'c',
    };
    let sizes = String::from_iter(array.shape.iter().map(|size| format!("{size},")));
    let bytes = array.cell.bytes();
    let text = format!("{{'descr': '<{kind}{bytes}', 'fortran_order': False, 'shape': ({sizes})}}");
    let before = MAGIC.len() + size_of::<u16>();
    let width = (before + text.len() + 1).next_multiple_of(ALIGNMENT) - before - 1;
    let text = format!("{text:width$}\n");
    let length = u16::try_from(text.len()).expect("a shape has few axes");
    [MAGIC, &length.to_le_bytes(), text.as_bytes()].concat()
}
