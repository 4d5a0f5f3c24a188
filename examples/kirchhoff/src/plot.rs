//! Draws the earth above its image, on the same axes.

use crate::earth::REFLECTORS;
use crate::grid::{Grid, blend};
use embedded_graphics::mono_font::{MonoTextStyle, ascii::FONT_9X18};
use embedded_graphics::pixelcolor::Rgb888;
use embedded_graphics::prelude::*;
use embedded_graphics::primitives::{Circle, Line, PrimitiveStyle, Rectangle};
use embedded_graphics::text::{Alignment, Text};
use std::convert::Infallible;
use std::io::Write;

const METRES_PER_PIXEL: f32 = 8.0;
/// Pixels above and to the left of a panel, for its title and depths; then below and to the right.
const MARGIN_BEFORE: Size = Size::new(76, 40);
const MARGIN_AFTER: Size = Size::new(36, 36);
const TICK_PIXELS: i32 = 5;
const TICK_SPACING_M: usize = 1000;
const MARK_SPACING_M: f32 = 200.0;
/// Amplitudes saturate at this many times the image's root mean square.
const CLIP: f32 = 5.0;

const INK: Rgb888 = Rgb888::new(30, 34, 42);
const MARK: Rgb888 = Rgb888::new(255, 214, 10);
const VELOCITY_COLOURS: [[u8; 3]; 4] =
    [[232, 243, 240], [140, 200, 190], [232, 200, 120], [196, 98, 62]];
const AMPLITUDE_COLOURS: [[u8; 3]; 5] =
    [[150, 30, 30], [226, 120, 90], [248, 247, 244], [70, 120, 176], [10, 24, 66]];

pub fn write_png(
    velocity: &Grid,
    image: &Grid,
    output: impl Write,
) -> Result<(), png::EncodingError> {
    let panel = Panel::new(image, 0).area.size + MARGIN_BEFORE + MARGIN_AFTER;
    let mut canvas = Canvas::new(Size::new(panel.width, 2 * panel.height));
    draw_earth(&mut canvas, &Panel::new(velocity, 0));
    draw_image(&mut canvas, &Panel::new(image, panel.height));
    let mut encoder = png::Encoder::new(output, canvas.size.width, canvas.size.height);
    encoder.set_color(png::ColorType::Rgb);
    let mut writer = encoder.write_header()?;
    writer.write_image_data(canvas.pixels.as_flattened())?;
    writer.finish()
}

fn draw_earth(canvas: &mut Canvas, panel: &Panel) {
    let velocities = || panel.grid.values.iter().copied();
    let (low, high) = (velocities().fold(f32::MAX, f32::min), velocities().fold(0.0, f32::max));
    let title = format!(
        "The model: its reflectors, and velocity from {low:.0} (pale) to {high:.0} m/s (red)"
    );
    panel.draw(canvas, &title, |value| shade(&VELOCITY_COLOURS, (value - low) / (high - low)));
    for (x, z) in
        REFLECTORS.iter().flat_map(|reflector| reflector.points(METRES_PER_PIXEL / 2.0, 0.0))
    {
        canvas.dot(panel.point(x, z), 2, INK);
    }
}

fn draw_image(canvas: &mut Canvas, panel: &Panel) {
    let clip = CLIP * panel.grid.root_mean_square();
    let title =
        "The image: prestack Kirchhoff depth migration, with dots on the model's reflectors";
    panel.draw(canvas, title, |value| shade(&AMPLITUDE_COLOURS, 0.5 + 0.5 * value / clip));
    let margin_m = MARK_SPACING_M / 2.0;
    for (x, z) in REFLECTORS.iter().flat_map(|reflector| reflector.points(MARK_SPACING_M, margin_m))
    {
        canvas.dot(panel.point(x, z), 3, MARK);
    }
}

/// The colour at a share of the way along a scale.
fn shade(scale: &[[u8; 3]], share: f32) -> Rgb888 {
    let position = share.clamp(0.0, 1.0) * (scale.len() - 1) as f32;
    let index = (position as usize).min(scale.len() - 2);
    let [red, green, blue] = std::array::from_fn(|part| {
        blend(scale[index][part].into(), scale[index + 1][part].into(), position - index as f32)
            as u8
    });
    Rgb888::new(red, green, blue)
}

struct Panel<'a> {
    grid: &'a Grid,
    area: Rectangle,
}

impl<'a> Panel<'a> {
    fn new(grid: &'a Grid, top: u32) -> Self {
        let pixels = |metres: f32| (metres / METRES_PER_PIXEL) as u32 + 1;
        let size = Size::new(pixels(grid.width_m()), pixels(grid.depth_m()));
        Self { grid, area: Rectangle::new(Point::zero() + MARGIN_BEFORE + Size::new(0, top), size) }
    }

    fn point(&self, x: f32, z: f32) -> Point {
        let pixels = |metres: f32| (metres / METRES_PER_PIXEL).round() as i32;
        self.area.top_left + Point::new(pixels(x), pixels(z))
    }

    fn draw(&self, canvas: &mut Canvas, title: &str, colour: impl Fn(f32) -> Rgb888) {
        let metres = |pixels: i32| pixels as f32 * METRES_PER_PIXEL;
        let offsets = self.area.points().map(|point| point - self.area.top_left);
        let colours = offsets.map(|at| colour(self.grid.at(metres(at.x), metres(at.y))));
        let Ok(()) = canvas.fill_contiguous(&self.area, colours);
        let Ok(()) = self.area.into_styled(PrimitiveStyle::with_stroke(INK, 1)).draw(canvas);
        canvas.text(title, self.area.top_left - Point::new(0, 12), Alignment::Left);
        for (label, x) in ticks(self.grid.width_m()) {
            let foot = self.point(x, self.grid.depth_m());
            canvas.line(foot, foot + Point::new(0, TICK_PIXELS));
            canvas.text(&label, foot + Point::new(0, TICK_PIXELS + 16), Alignment::Center);
        }
        for (label, z) in ticks(self.grid.depth_m()) {
            let foot = self.point(0.0, z);
            canvas.line(foot, foot - Point::new(TICK_PIXELS, 0));
            canvas.text(&label, foot + Point::new(-TICK_PIXELS - 6, 4), Alignment::Right);
        }
    }
}

fn ticks(length_m: f32) -> impl Iterator<Item = (String, f32)> {
    let positions = (0..=length_m as usize).step_by(TICK_SPACING_M);
    positions.map(|metres| (format!("{} km", metres / 1000), metres as f32))
}

struct Canvas {
    size: Size,
    pixels: Vec<[u8; 3]>,
}

impl Canvas {
    fn new(size: Size) -> Self {
        Self { size, pixels: vec![[u8::MAX; 3]; (size.width * size.height) as usize] }
    }

    fn text(&mut self, text: &str, at: Point, alignment: Alignment) {
        let style = MonoTextStyle::new(&FONT_9X18, INK);
        let Ok(_) = Text::with_alignment(text, at, style, alignment).draw(self);
    }

    fn line(&mut self, from: Point, to: Point) {
        let Ok(()) =
            Line::new(from, to).into_styled(PrimitiveStyle::with_stroke(INK, 1)).draw(self);
    }

    fn dot(&mut self, centre: Point, diameter: u32, colour: Rgb888) {
        let style = PrimitiveStyle::with_fill(colour);
        let Ok(()) = Circle::with_center(centre, diameter).into_styled(style).draw(self);
    }
}

impl OriginDimensions for Canvas {
    fn size(&self) -> Size {
        self.size
    }
}

impl DrawTarget for Canvas {
    type Color = Rgb888;
    type Error = Infallible;

    fn draw_iter<I: IntoIterator<Item = Pixel<Rgb888>>>(
        &mut self,
        pixels: I,
    ) -> Result<(), Infallible> {
        let bounds = self.bounding_box();
        for Pixel(at, colour) in pixels.into_iter().filter(|pixel| bounds.contains(pixel.0)) {
            let index = at.y as usize * self.size.width as usize + at.x as usize;
            self.pixels[index] = [colour.r(), colour.g(), colour.b()];
        }
        Ok(())
    }
}
