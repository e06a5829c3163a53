# Firms with different time zone rules

**The problem.** Each program has one release of the IANA rules built in. In a copy whose Vancouver had Los Angeles's rules, two brokers were both told 08:00 at door 1, an hour apart, and the owner saw one at 09:00.
No door was given twice, since doors are held in UTC, but a truck would come at the wrong hour.

**Options.**

- Compare the releases' names. There are several releases a year and most change one or two zones, so nearly every refusal would be needless.
- Store the zone's TZif file in the plan, and use it everywhere. That is 1 to 2 KB in every booking's read, and an owner with outdated rules would silently move everyone's times.
- **Store the owner's offsets for six years**, about 250 bytes for a zone with summer time, and compare offsets. Chosen.

Where the offsets differ, one of the two firms is out of date, so booking and the day's views are refused for just those times, with both releases named. Appointments that are already booked there are flagged.
Opening hours are judged by the owner's offsets, so every firm agrees on which instants are open. Beyond the six years, the last recorded year decides.

**What remains.** A plan that 882db9df saved has no record until its owner saves it again.
