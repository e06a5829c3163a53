//! Users' text in a CSV file.

/// `text` as a cell of which no spreadsheet runs any part as a formula. Where the decimal mark is a comma, a spreadsheet starts a new
/// cell after each semicolon, even within quotes.
pub fn text_cell(text: &str) -> String {
    let defused = |part: &str| {
        let start = part.trim_start_matches(|it: char| it.is_whitespace() || it == '"');
        let is_formula = start.starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠']);
        format!("{}{part}", if is_formula { "'" } else { "" })
    };
    text.replace(char::is_control, " ").split_inclusive(';').map(defused).collect()
}

#[cfg(test)]
mod tests {
    #[test]
    fn no_part_of_a_cell_starts_a_formula() {
        for (text, cell) in [
            ("=7+7", "'=7+7"),
            ("L-1;=7+7;x", "L-1;'=7+7;x"),
            ("a;\t@A1;\"-2\";;+3", "a;' @A1;'\"-2\";;'+3"),
            ("L-1; two pallets", "L-1; two pallets"),
        ] {
            assert_eq!(super::text_cell(text), cell);
        }
    }
}
