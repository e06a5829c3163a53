//! From a spreadsheet to requests. Nothing here reads or writes the store.

pub mod columns;
pub mod dates;
pub mod meaning;
pub mod reader;
pub mod row;
pub mod workbook;
