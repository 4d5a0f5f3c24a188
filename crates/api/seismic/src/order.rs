/// A file's byte order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ByteOrder {
    Big,
    Little,
}

impl std::fmt::Display for ByteOrder {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str(if *self == Self::Big { "big-endian" } else { "little-endian" })
    }
}

/// A number in a header. Bytes count from 1, as in the standard's tables.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Field {
    pub byte: usize,
    pub width: usize,
}

impl Field {
    pub const fn at(byte: usize, width: usize) -> Self {
        Self { byte, width }
    }

    pub fn range(self) -> std::ops::Range<usize> {
        self.byte - 1..self.byte - 1 + self.width
    }
}

impl ByteOrder {
    pub fn unsigned(self, header: &[u8], field: Field) -> u64 {
        let bytes = header[field.range()].iter();
        let append = |value: u64, byte: &u8| value << 8 | u64::from(*byte);
        match self {
            Self::Big => bytes.fold(0, append),
            Self::Little => bytes.rev().fold(0, append),
        }
    }

    pub fn signed(self, header: &[u8], field: Field) -> i64 {
        let unused_bits = 64 - 8 * field.width;
        (self.unsigned(header, field) << unused_bits).cast_signed() >> unused_bits
    }

    /// Keeps the value's low bytes.
    pub fn put(self, header: &mut [u8], field: Field, value: u64) {
        let bytes = &mut header[field.range()];
        bytes.copy_from_slice(&value.to_le_bytes()[..field.width]);
        if self == Self::Big {
            bytes.reverse();
        }
    }

    pub fn decode_word(self, bytes: [u8; 4]) -> u32 {
        match self {
            Self::Big => u32::from_be_bytes(bytes),
            Self::Little => u32::from_le_bytes(bytes),
        }
    }

    pub fn encode_word(self, word: u32) -> [u8; 4] {
        match self {
            Self::Big => word.to_be_bytes(),
            Self::Little => word.to_le_bytes(),
        }
    }
}
