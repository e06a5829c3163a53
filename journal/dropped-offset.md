# An offset that was dropped

`appointment book F 'tomorrow 12:00+08:00'` booked noon by the facility's clocks, whatever their offset. The text was no RFC 3339 time, so its second half was read as a time of day, and
jiff drops an offset there. Now the offset is obeyed, on the day that "tomorrow" is at the facility, and anything else after the time is refused.
`an_offset_after_tomorrow_is_obeyed_or_refused` shows it. It cost nothing.
