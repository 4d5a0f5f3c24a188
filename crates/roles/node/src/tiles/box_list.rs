//! Finds a chunk's box in the host's copy of the user's list, so that no node holds all of them.

use std::{fs::File, ops::Range, os::unix::fs::FileExt, path::Path};

use gridspan_model::{job::Boxes, typed};

/// The lines that are read and checked to find one. A million boxes then take 160 kB of a node.
const PAGE_LINES: usize = 256;

/// Where the pages of a list of boxes lie, and what they held when the whole list was checked.
pub struct BoxList {
    pages: Vec<(u64, blake3::Hash)>,
    bytes: u64,
}

impl BoxList {
    pub fn of(text: &[u8]) -> Option<Self> {
        let first_lines = typed::lines(text).ok()?.step_by(PAGE_LINES);
        let offset_of = |line: &str| line.as_ptr().addr() - text.as_ptr().addr();
        let starts = Vec::from_iter(first_lines.map(|(line, _)| offset_of(line)));
        let ends = starts.iter().copied().skip(1).chain([text.len()]);
        let page = |(&start, end)| (start as u64, blake3::hash(&text[start..end]));
        Some(Self { pages: starts.iter().zip(ends).map(page).collect(), bytes: text.len() as u64 })
    }

    /// The box of the chunk that kernels know by this number. `None` if the file is gone or has
    /// changed there. It blocks.
    pub fn read(&self, file: &Path, number: u64, shape: &[u64]) -> Option<Vec<Range<u64>>> {
        let (page, within) = (number as usize / PAGE_LINES, number as usize % PAGE_LINES);
        let &(start, digest) = self.pages.get(page)?;
        let end = self.pages.get(page + 1).map_or(self.bytes, |next| next.0);
        let mut text = vec![0; (end - start) as usize];
        File::open(file).ok()?.read_exact_at(&mut text, start).ok()?;
        if blake3::hash(&text) != digest {
            return None;
        }
        let (line, _) = typed::lines(&text).ok()?.nth(within)?;
        Some(Boxes::parse(line.as_bytes(), shape, 1).ok()?.of(0).to_vec())
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn each_box_is_the_one_of_the_whole_list_and_a_changed_page_gives_none() {
        let line = |number| match number % 3 {
            0 => format!("{number}:900, 0:7\r\n"),
            1 => format!("# a note\n\n  \"{number}:901\";1:2;\r"),
            _ => format!("{number}:902\t3:4\n"),
        };
        let text = format!("\u{feff}{}", String::from_iter((0..700).map(line)));
        let shape = [1000, 10];
        let whole = Boxes::parse(text.as_bytes(), &shape, 700).unwrap();
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, &text).unwrap();

        let list = BoxList::of(text.as_bytes()).unwrap();
        for number in 0..700 {
            assert_eq!(list.read(file.path(), number, &shape).unwrap(), whole.of(number));
        }
        assert_eq!(list.read(file.path(), 700, &shape), None);

        fs::write(&file, text.replace("300:900", "301:900")).unwrap();
        assert_eq!(list.read(file.path(), 300, &shape), None);
        assert_eq!(list.read(file.path(), 0, &shape).unwrap(), whole.of(0));
    }
}
