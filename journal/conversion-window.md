# The conversion window

Operators ran `convert pause` and `resume` from cron to convert only at night. The evening's `resume` also ended a colleague's pause, and a pause stops `--apply-advice` and holds old parity.

| Question | Choice and reason |
|---|---|
| Who reads the clock? | The root's leader, which stores one flag in the map. Each tablet could, but then 140 leaders need the same zone database, and each must decide its volumes again by a timer. Without a root, the flag keeps its value, and builds wait for the root anyway |
| What is held? | The begin and the build, through the code of a pause, so a drain, a repair or a scrub suspends a held build. A retirement goes on, because it frees space |
| Exceptions | A volume that does not survive its failure domain. Its conversion is a repair in effect |
| Daylight saving time | The window is a set of wall-clock minutes, and its next change is found by stepping through minutes. Date arithmetic needs rules for skipped and repeated times. A window within the skipped hour stays closed that night |
| Zone abbreviations | Only those of the IANA database. `PST` is refused, since its user may or may not mean summer time too |

`TestWindowThatClosesDuringBuildsStopsThemAndRepeatsNoBytes` lets the clock close the window for a minute, 4 s into a split of simulated nodes. The builds stop, resume by themselves, and send 1.014 times the minimum.
On 18 real processes the last bytes left within 15 s of the closing, the wave sent 1.010 times the minimum, and all objects verified.

## The time left

The dashboard extrapolated the network bytes, and had no estimate once a wave had sent its minimum. The count of remaining volumes covers the end, but overstates the time while they are partly built:
90 s instead of about 1 s in one case of `TestWaveRateAndTimeLeft`. It is therefore limited to the time in which the unfinished volumes could be sent again, which gives 30 s there.
