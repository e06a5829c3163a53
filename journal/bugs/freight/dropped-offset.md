# An offset that was dropped

`appointment book F 'tomorrow 12:00+08:00'` booked noon by the facility's clocks, whatever their offset. The text was no RFC 3339 time, so its second half was read as a time of day, and
jiff drops an offset there. Now the offset is obeyed, on the day that "tomorrow" is at the facility, and anything else after the time is refused.
`an_offset_after_tomorrow_is_obeyed_or_refused` shows it. It cost nothing.

**What was tried against it.** `'tomorrow 14:00-15:00'`, which anyone would type for an hour's appointment, was now obeyed as an offset of -15:00, and booked 23:00 in Chicago. With a date it always
had been. A time without seconds that is followed by a later one is refused, unless that is the facility's own offset, when both readings start alike. The error says how to mean either.
`a_stretch_of_time_is_not_read_as_a_time_and_an_offset` shows it.

`'2100-01-04 23:00-01:00'` was still read as an offset, and booked 18:00 in Chicago. After a space, any such pair is now refused in the same way, so `'2027-07-05 09:00-04:00'` needs its seconds, or a `T`
for the space. `a_night_from_one_time_to_another_is_not_read_as_a_time_and_an_offset` shows it.

`'tomorrow 09:00-10'` and `'tomorrow 09-10:30'` were still read as offsets, since their ends differ in length, and booked 13:00 and 13:30 in Chicago. The ends are now compared by their digits, and only seconds that the
second lacks mark an offset. `a_stretch_of_time_whose_ends_are_spelled_differently_is_not_read_as_a_time_and_an_offset` shows it. So `'2027-07-05 09:00-04'` needs its seconds too.
