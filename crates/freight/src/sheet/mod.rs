//! From a spreadsheet to requests. Nothing here reads or writes the store.

pub mod columns;
pub mod dates;
pub mod format;
pub mod grid;
pub mod meaning;
pub mod package;
pub mod reader;
pub mod row;
pub mod workbook;
