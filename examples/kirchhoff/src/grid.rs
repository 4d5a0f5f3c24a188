//! Values on a square grid, and their files.

use anyhow::{Context, Result, ensure};
use std::{fs, path::Path};

/// Stored column by column, so that depth varies fastest, as is usual for seismic data.
#[derive(Clone)]
pub struct Grid {
    pub columns: usize,
    pub rows: usize,
    pub spacing_m: f32,
    pub values: Vec<f32>,
}

impl Grid {
    /// Evaluates `value(x, z)` at every node.
    pub fn new(
        columns: usize,
        rows: usize,
        spacing_m: f32,
        value: impl Fn(f32, f32) -> f32,
    ) -> Self {
        let position = |index: usize| index as f32 * spacing_m;
        let nodes = (0..columns).flat_map(|column| (0..rows).map(move |row| (column, row)));
        let values = nodes.map(|(column, row)| value(position(column), position(row))).collect();
        Self { columns, rows, spacing_m, values }
    }

    /// The same nodes, with other values.
    pub fn like(&self, value: impl Fn(f32, f32) -> f32) -> Self {
        Self::new(self.columns, self.rows, self.spacing_m, value)
    }

    pub fn width_m(&self) -> f32 {
        (self.columns - 1) as f32 * self.spacing_m
    }

    pub fn depth_m(&self) -> f32 {
        (self.rows - 1) as f32 * self.spacing_m
    }

    pub fn column(&self, column: usize) -> &[f32] {
        &self.values[column * self.rows..][..self.rows]
    }

    pub fn column_mut(&mut self, column: usize) -> &mut [f32] {
        &mut self.values[column * self.rows..][..self.rows]
    }

    /// Interpolates; beyond an edge, the edge's value continues.
    pub fn at(&self, x: f32, z: f32) -> f32 {
        let locate = |position: f32, count: usize| {
            let index = (position / self.spacing_m).clamp(0.0, (count - 1) as f32);
            let before = (index as usize).min(count - 2);
            (before, index - before as f32)
        };
        let ((column, across), (row, down)) = (locate(x, self.columns), locate(z, self.rows));
        let within = |values: &[f32]| blend(values[row], values[row + 1], down);
        blend(within(self.column(column)), within(self.column(column + 1)), across)
    }

    pub fn root_mean_square(&self) -> f32 {
        let sum: f64 = self.values.iter().map(|value| f64::from(*value).powi(2)).sum();
        (sum / self.values.len() as f64).sqrt() as f32
    }

    /// An image file: the values alone, as little-endian `f32`.
    pub fn image_bytes(&self) -> Vec<u8> {
        self.values.iter().flat_map(|value| value.to_le_bytes()).collect()
    }

    /// Reads an image that has this grid's nodes.
    pub fn read_image(&self, path: &Path) -> Result<Self> {
        let bytes = fs::read(path).with_context(|| format!("reading {}", path.display()))?;
        let expected = 4 * self.values.len();
        ensure!(bytes.len() == expected, "{} should have {expected} bytes", path.display());
        Ok(Self { values: floats(&bytes), ..*self })
    }

    /// A model file: three `f32` (columns, rows and spacing), then the velocities as an image.
    pub fn model_bytes(&self) -> Vec<u8> {
        let shape = [self.columns as f32, self.rows as f32, self.spacing_m].map(f32::to_le_bytes);
        [shape.as_flattened(), &self.image_bytes()].concat()
    }

    pub fn read_model(path: &Path) -> Result<Self> {
        let bytes = fs::read(path).with_context(|| format!("reading {}", path.display()))?;
        Self::model(&floats(&bytes))
            .with_context(|| format!("{} is not a velocity model", path.display()))
    }

    fn model(numbers: &[f32]) -> Option<Self> {
        let (&[columns, rows, spacing_m], values) = numbers.split_first_chunk()?;
        let (columns, rows) = (columns as usize, rows as usize);
        let valid = columns.min(rows) >= 2
            && columns.checked_mul(rows) == Some(values.len())
            && numbers.iter().all(|number| number.is_finite() && *number > 0.0);
        valid.then(|| Self { columns, rows, spacing_m, values: values.to_vec() })
    }
}

pub(crate) fn blend(from: f32, to: f32, share: f32) -> f32 {
    from + (to - from) * share
}

fn floats(bytes: &[u8]) -> Vec<f32> {
    bytes.as_chunks().0.iter().copied().map(f32::from_le_bytes).collect()
}
