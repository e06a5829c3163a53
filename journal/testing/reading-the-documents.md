# A model's reading of the documents against the code

**The question.** Can a newcomer follow one appointment through the code, and are the documents true of 5005f2d1? A model that had not seen the project read them. No person did, so this does not show how long a person needs.

## One appointment

The model followed the 34 steps of [booking-path.md](../../docs/design/booking-path.md), in under five minutes. Every file was where the page said. The page misled in three ways:

- Four functions had been renamed from `hear_*` to `handle_*`.
- Seats call `State::decide_for`, and not `State::decide`.
- Deciding came after the proposal, though a seat usually starts before it.

`the_booking_paths_functions_are_in_their_files` now fails on the first kind. It cannot catch the other two.

## Known issues

Of 31 rows, 21 were reworded, mostly since a pronoun or a coined word could not be understood without the journal. None was found to be fixed. That rests on the code and the journal, since no row's test was run.

## False statements: 16

| page | count | what was false |
| --- | --- | --- |
| booking-path | 5 | The functions above |
| promises | 2 | A gateway that has just started needs a proof of freshness, and no transaction. Version 2 has run on many machines |
| checks | 2 | Version 2 has been fuzzed, briefly. Two outside cases test `recover` |
| evidence, evidence-peers | 2 | The outside check does cover health, and an upgrade |
| outside/promises | 2 | Routes do evict, hold and add |
| attacks | 1 | Routes and commands do evict and bar |
| storage | 1 | Rows lie in SSTables. A `Sheet` is now a page of claims |
| protocol | 1 | The glossary has the words |

Most had said that something was not built or not tested, and stayed when it was. Two rows of evidence.md and a bullet of the changelog were there twice, and a scripted renaming had garbled a sentence and two comments.

**What held.** Scripts looked up the names, flags and paths in code type, the commands' flags in `--help`, the routes, and each named test's crate. Limits and defaults were compared with the source's constants, and none differed.

**Not checked.** performance.md, scale.md and all measured figures. Most sentences on the behaviour of the archive, the registry and recovery were held only to their constants, and not traced through the code.
