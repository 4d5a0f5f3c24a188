# Believing a seismic header only where the file bears it out

## The problem

Seven scripts, made after public reports, showed three kinds of fault. All but the last had exit 0.

- **Words were compared, not meanings.** `sum:segy` added traces at 1000 m to traces at 10 m, because both had `cdpx` = 1000 and only the scalars differed.
  It ignored revision 2's interval, feet, and positions in `sx`. It kept the first chunk's `trid`, so 15 of an image's 20 traces had data and were marked dead.
- **Words were believed unchecked.** A stray 1 at byte 3505 made two traces part of the header. A key that was 0 throughout made one chunk of 40 shots.
- **The wrong word was believed,** and a whole file was called truncated: segyio's own traces of over 65,535 samples, and any file that was cropped without its trace headers being changed.

## How to find a file's traces

| option | verdict |
| --- | --- |
| Follow the standard, with a rule for each writer's habit | What there was. Each report needs another rule, and habits conflict: segyio trusts the binary header, and other readers the traces' |
| Take the reading that divides the file's size | Not enough. 1,560 traces of 1,501 samples are exactly 1,561 of 1,500, and a text block is exactly two traces of 340 |
| Walk the whole file under each reading | Sound, but the leading headers are made again for every chunk that is read, and each would cost a pass over the survey |
| **List the readings that the headers offer, and follow each for 16 traces** | Chosen. The scan then checks the chosen one at every trace |

A reading is a start, a length and a number of additional headers. It is borne out if it leads from a trace header to others with the same `ns` and `dt`, whether or not those are right.
Of two that are borne out, the one with shorter steps is right, since the other has skipped headers: two traces of 500 samples are as long as one of 1,060.
If the traces' headers are blank, only the size can tell, and two readings that both fit are refused by name. A sound file is decided by its first reading alone.

**Reading it rightly was not enough.** The first design kept the two traces behind the stray 1, and handed every kernel a header that still had it. A kernel's own reader would have
dropped the first two traces of *every* gather. So `chunk_headers` corrects the words that were not believed.

Trailers are not treated so. A count of trailers with no text behind it may be junk, or may be all that shows that the file is cut short, so that is refused.

## What places a trace

Comparing every coordinate refuses ordinary images, in which a migration leaves its shot's `sx`, `gx` and `offset`. Comparing too few adds traces of different places.
So places are asked in order: bin, receiver, source, offset. One counts if nothing before it is set, or if it alone tells two neighbours apart.
The cost is that an image with no numbering at all, and a shot's `sx` left in it, is now refused. Nothing in it tells it from traces that lie at that `sx`.

Scalars are applied by one division, which is rounded correctly, so 1000/100 and 10/1 have the same bits and the comparison can stay a hash.
Feet are not converted to metres: the sum would have to choose one.

Liveness is merged where partials meet: the first live `trid` wins. That is associative, so the result does not depend on the grouping.
Leaving a dead trace's samples out was considered. It has no meaning for `min` and `max`, and a plain stack on one machine adds them too.

## A key that is never set

Refusing every file whose key is 0 throughout would refuse `shot-0.sgy` in a survey that is numbered from 0. So there are two checks. The scan refuses a shot key that stays 0 while
another word of the shot changes. The client refuses a word that is 0 in the whole input, or a file of zeros beside files of several gathers.

## Against segyio

The 103 SEG-Y files of segyio's own tests, and one of 70,000 samples that segyio 1.9.16 wrote, were split by `traces:50` and joined again. None is kept here.

| | before | after |
| --- | --- | --- |
| segyio reads the same samples from the result, or cannot read the file and the result is the same bytes | 91 | 92 |
| 3-byte samples, which segyio does not read repeatably (one compared by bytes: the same) | 4 | 4 |
| refused | 9 | 8 |

Two files are newly read: the long traces, and revision 2.0 with a two-byte count of headers. One is newly refused, rightly: `long.sgy` is described there as lacking its trace headers,
and samples were being handed out as headers. Of the other seven, segyio reads two, whose every header word is filled with a test pattern.

## Left

- SU declares no byte order, and a file that is equally likely both ways is still read as little-endian.
- A sum of finite samples that overflows gets no warning. Only what a chunk wrote is looked at.
