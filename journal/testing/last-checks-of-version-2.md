# The last checks of protocol version 2

These ran on the product code of dd16d5c2, with new seeds, on one machine that was often overloaded. Each ran once.

| check | result |
| --- | --- |
| `outside/run`: `freight-upgrade`, `freight-upgrade-liars`, `old-disks` and `old-cheats`, from release 882db9df's peers; seeds 911 and 912 | passed |
| `dock`, `dock-liars`, `recovery`, `keys-4`, `freight-liars`, `power-cuts-4` and `freight-large-pool`; seeds 913 to 916 | passed |
| `torture --peers 300 --liars 5 --seed 4177 --longest 8 --rate 100 --burst 2000 --appointments 50` | no violation in 24,282 plain operations and 4,076 appointments. 4,337 operations failed, and some faults held bookings up for 13 to 18 s |
| the fuzz targets `pages`, `nonces`, `actions`, `heads`, `dock_requests`, `messages` and `states`, for ten minutes each | nothing. The first five are new since 882db9df |
| `harborline-sim 1 10000 --peers-max 299`, which passes over every hundredth seed | the first 6,000 to end passed |

The other twenty fuzz targets, and the seeds with 300 peers, were not run at length.
