//! Finds a type's layout by making up values for it: a deserializer that notes what it is asked for.
//!
//! `serde-reflection` does the same, but tells types apart by their short names alone, and so cannot
//! follow two kinds of `Result`, or two structs named `Header`.

use std::{any::type_name, collections::BTreeMap, mem};

use serde::de::{
    self, DeserializeOwned, DeserializeSeed, Deserializer, IntoDeserializer, Visitor, value::Error,
};

use crate::record::{Shape, Type};

/// Every build can read a value that needs this version.
const FIRST_VERSION: u8 = 2;

/// Makes up values, and keeps the layouts of the types that it meets.
#[derive(Default)]
pub struct Tracer {
    /// A variant that has not been made yet has an empty shape.
    types: BTreeMap<String, Type>,
    /// Of the value that is being made.
    shape: Shape,
    /// Makes neighbouring numbers differ.
    count: u8,
    /// If set, choices are drawn from it. Otherwise every part is present, and new variants come first.
    random: Option<u64>,
}

/// `None` if the type refuses what was drawn.
pub fn random_value<T: DeserializeOwned>(seed: u64) -> Option<T> {
    T::deserialize(&mut Tracer { random: Some(seed), ..Tracer::default() }).ok()
}

impl Tracer {
    /// The type's shape, and values that have every variant that no earlier value had.
    pub fn explore<T: DeserializeOwned>(&mut self) -> (Shape, Vec<T>) {
        let mut values = Vec::new();
        loop {
            self.count = 0;
            let value = T::deserialize(&mut *self);
            values.push(value.unwrap_or_else(|error| panic!("{}: {error}", type_name::<T>())));
            let shape = mem::take(&mut self.shape);
            if self.is_explored(&shape) {
                return (shape, values);
            }
        }
    }

    pub fn types(&self) -> &BTreeMap<String, Type> {
        &self.types
    }

    fn is_explored(&self, shape: &Shape) -> bool {
        let mut members =
            shape.iter().filter_map(|it| self.types.get(it)).flat_map(|it| &it.members);
        !shape.is_empty() && members.all(|(_, shape)| self.is_explored(shape))
    }

    fn draw(&mut self, choices: usize) -> Option<usize> {
        let state = self.random.as_mut()?;
        *state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        Some((*state >> 33) as usize % choices)
    }

    fn is_present(&mut self) -> bool {
        self.draw(2) != Some(0)
    }

    fn number(&mut self) -> u8 {
        self.count = self.count % 120 + 1;
        if self.draw(16) == Some(0) { 0 } else { self.count }
    }

    fn note(&mut self, word: impl Into<String>) {
        self.shape.push(word.into());
    }

    /// Does the work, and returns the shape of what it made apart from the rest.
    fn apart<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> (T, Shape) {
        let outer = mem::take(&mut self.shape);
        let made = work(self);
        (made, mem::replace(&mut self.shape, outer))
    }

    fn record<'de, V: Visitor<'de>>(
        &mut self,
        name: String,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let mut parts = Parts { tracer: self, left: fields.len(), shapes: Vec::new() };
        let value = visitor.visit_seq(&mut parts)?;
        let members = fields.iter().map(|&field| field.into()).zip(parts.shapes).collect();
        self.types.insert(name.clone(), Type { is_enum: false, members });
        self.note(name);
        Ok(value)
    }

    fn parts<T>(&mut self, word: String, left: usize, visit: impl FnOnce(&mut Parts) -> T) -> T {
        self.note(word);
        let mut parts = Parts { tracer: self, left, shapes: Vec::new() };
        let value = visit(&mut parts);
        let mut shapes = parts.shapes;
        // An array is written as its length and one element.
        if shapes.iter().all(|it| *it == shapes[0]) {
            shapes.truncate(1);
        }
        self.shape.extend(shapes.concat());
        value
    }
}

/// One word, with `::` in it.
fn name_of<T>() -> String {
    let name = type_name::<T>().replace(' ', "").replace("gridspan_", "");
    if name.contains("::") { name } else { format!("::{name}") }
}

macro_rules! numbers {
    ($($method:ident $visit:ident $kind:ident),+) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            self.note(stringify!($kind));
            visitor.$visit(self.number() as $kind)
        }
    )+};
}

impl<'de> Deserializer<'de> for &mut Tracer {
    type Error = Error;

    numbers!(
        deserialize_u8 visit_u8 u8, deserialize_u16 visit_u16 u16, deserialize_u32 visit_u32 u32,
        deserialize_u64 visit_u64 u64, deserialize_u128 visit_u128 u128,
        deserialize_i8 visit_i8 i8, deserialize_i16 visit_i16 i16, deserialize_i32 visit_i32 i32,
        deserialize_i64 visit_i64 i64, deserialize_f32 visit_f32 f32, deserialize_f64 visit_f64 f64
    );

    serde::forward_to_deserialize_any!(char identifier ignored_any);

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(de::Error::custom(format!("{} has no fixed layout", type_name::<V::Value>())))
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.note("bool");
        visitor.visit_bool(self.is_present())
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.note("text");
        visitor.visit_string(format!("t{}", self.number()))
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_str(visitor)
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.note("bytes");
        // They may stand for an encoded value, which begins with its version.
        visitor.visit_byte_buf(vec![FIRST_VERSION, self.number()])
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.note("option");
        if self.is_present() { visitor.visit_some(self) } else { visitor.visit_none() }
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.note("unit");
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.note("unit");
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        if name == "ProtocolVersion" {
            self.note("u8");
            return visitor.visit_newtype_struct(FIRST_VERSION.into_deserializer());
        }
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let length = self.is_present().into();
        self.parts("list".into(), length, |parts| visitor.visit_seq(parts))
    }

    fn deserialize_tuple<V: Visitor<'de>>(
        self,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.parts(format!("tuple{length}"), length, |parts| visitor.visit_seq(parts))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let length = 2 * usize::from(self.is_present());
        self.parts("map".into(), length, |parts| visitor.visit_map(parts))
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.record(name_of::<V::Value>(), fields, visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let name = name_of::<V::Value>();
        let members = variants.iter().map(|&variant| (variant.into(), Shape::new())).collect();
        self.types.entry(name.clone()).or_insert(Type { is_enum: true, members });
        let unexplored = |this: &Tracer| {
            this.types[&name].members.iter().position(|(_, shape)| !this.is_explored(shape))
        };
        let index = self.draw(variants.len()).or_else(|| unexplored(self)).unwrap_or(0);
        let variant = format!("{name}::{}", variants[index]);
        let (value, shape) =
            self.apart(|tracer| visitor.visit_enum(Variant { tracer, name: variant, index }));
        self.types.get_mut(&name).expect("it was just entered").members[index].1 = shape;
        self.note(name);
        value
    }
}

/// The fields of a struct, the elements of a list, or a map's key and value.
struct Parts<'a> {
    tracer: &'a mut Tracer,
    left: usize,
    shapes: Vec<Shape>,
}

impl<'de> de::SeqAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        let (value, shape) = self.tracer.apart(|tracer| seed.deserialize(tracer));
        self.left = left;
        self.shapes.push(shape);
        value.map(Some)
    }
}

impl<'de> de::MapAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        Ok(self.next_key_seed(seed)?.expect("a value follows its key"))
    }
}

/// The variant that was chosen for an enum.
struct Variant<'a> {
    tracer: &'a mut Tracer,
    name: String,
    index: usize,
}

impl<'de> de::EnumAccess<'de> for Variant<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        Ok((seed.deserialize((self.index as u32).into_deserializer())?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        self.tracer.note("unit");
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self.tracer)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        self.tracer.deserialize_tuple(length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.tracer.record(self.name, fields, visitor)
    }
}
