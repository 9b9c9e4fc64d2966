//! A statement's arguments, in one form for SQLite and PostgreSQL.

use rusqlite::types::ValueRef;

/// Arguments of several types: `params![id, note]`. Those of one type can be a plain array.
macro_rules! params {
    ($($argument:expr),* $(,)?) => {
        &[$(&$argument as &dyn $crate::arguments::Argument),*] as &[_]
    };
}
pub(crate) use params;

pub(crate) trait Argument {
    fn value(&self) -> ValueRef<'_>;
}

pub(crate) trait Arguments {
    fn values(&self) -> impl Iterator<Item = ValueRef<'_>>;
}

impl Argument for i64 {
    fn value(&self) -> ValueRef<'_> {
        ValueRef::Integer(*self)
    }
}

/// What a literal is, if nothing says otherwise.
impl Argument for i32 {
    fn value(&self) -> ValueRef<'_> {
        ValueRef::Integer((*self).into())
    }
}

impl Argument for str {
    fn value(&self) -> ValueRef<'_> {
        self.into()
    }
}

impl Argument for String {
    fn value(&self) -> ValueRef<'_> {
        self.as_str().into()
    }
}

impl Argument for Vec<u8> {
    fn value(&self) -> ValueRef<'_> {
        self.as_slice().into()
    }
}

impl<T: Argument> Argument for Option<T> {
    fn value(&self) -> ValueRef<'_> {
        self.as_ref().map_or(ValueRef::Null, T::value)
    }
}

impl<T: Argument + ?Sized> Argument for &T {
    fn value(&self) -> ValueRef<'_> {
        T::value(self)
    }
}

/// An empty array has only one type here, so that `[]` need not name it.
macro_rules! lists_are_arguments {
    ($(<$($item:ident)?> $list:ty),*) => {$(
        impl<$($item: Argument)?> Arguments for $list {
            fn values(&self) -> impl Iterator<Item = ValueRef<'_>> {
                self.iter().map(Argument::value)
            }
        }
    )*};
}
lists_are_arguments!(<> [i64; 0], <T> [T; 1], <T> [T; 2], <T> [T; 3], <T> [T; 4], <T> [T; 5], <T> &[T]);
