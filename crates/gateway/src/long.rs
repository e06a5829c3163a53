//! An answer that lists appointments is sent piece by piece, and each piece is read only once its caller has taken the one before.
//!
//! Trouble with the first piece is a refusal. Later trouble breaks the connection before the body's last chunk, so that no caller
//! takes a part for the whole.

use axum::body::Body;
use axum::extract::Extension;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use freight::{Detention, Listing, Piece};
use futures::future::ready;
use futures::{StreamExt, stream};
use proofs::Height;

use super::refusal::Refusal;

/// Marks an answer whose body is still being made, and gives the height that all of it is of.
#[derive(Clone, Copy)]
pub struct Streamed(pub Height);

/// The text that `spell` makes of each piece of `listing`.
pub async fn answer<T>(
    mut listing: Listing,
    content_type: &'static str,
    mut spell: impl FnMut(Piece) -> T + Send + 'static,
) -> Result<Response, Refusal>
where
    T: Future<Output = Result<String, Refusal>> + Send,
{
    let (first, headers) = (listing.next().await?, [(CONTENT_TYPE, content_type)]);
    let (height, is_whole) = (Height(first.listed.height), first.is_last);
    let first = spell(first).await?;
    if is_whole {
        return Ok((headers, first).into_response());
    }
    let later = stream::try_unfold(Some((listing, spell)), |rest| async move {
        let Some((mut listing, mut spell)) = rest else { return Ok::<_, Refusal>(None) };
        let piece = listing.next().await?;
        let is_last = piece.is_last;
        Ok(Some((spell(piece).await?, (!is_last).then_some((listing, spell)))))
    });
    let text = stream::once(ready(Ok(first))).chain(later).map(|text| text.map_err(cut_short));
    Ok((headers, Extension(Streamed(height)), Body::from_stream(text)).into_response())
}

/// The error that ends such a body. Its caller cannot be told why.
pub fn cut_short(Refusal(_, why): Refusal) -> axum::Error {
    tracing::warn!("a long answer was cut short: {why}");
    axum::Error::new(why)
}

/// `listing` as [`freight::Appointments`].
pub async fn json(listing: Listing) -> Result<Response, Refusal> {
    const LIST: &str = r#""appointments":["#;
    let mut has_any = false;
    let spell = move |Piece { mut listed, is_first, is_last }| {
        let appointments = serde_json::to_string(&std::mem::take(&mut listed.appointments));
        let appointments = appointments.expect("they are plain data");
        let appointments = &appointments[1..appointments.len() - 1];
        // Only a height and a date come before the list.
        let frame = serde_json::to_string(&listed).expect("it is plain data");
        let (head, tail) = frame.split_at(frame.find(LIST).expect("it has the list") + LIST.len());
        let comma = has_any && !appointments.is_empty();
        has_any |= !appointments.is_empty();
        let parts = [(is_first, head), (comma, ","), (true, appointments), (is_last, tail)];
        ready(Ok(parts.into_iter().filter_map(|(is_due, text)| is_due.then_some(text)).collect()))
    };
    answer(listing, "application/json", spell).await
}

/// `listing` as the file of visits that `broker` has asked for.
pub async fn csv(listing: Listing, which: Detention, broker: String) -> Result<Response, Refusal> {
    answer(listing, "text/csv; charset=utf-8", move |piece| ready(Ok(which.csv(&broker, &piece)))).await
}
