Status: fixed

Found by: a model that used the real programs as a member or a steward would.

# 1150: A screenshot of a request cannot be read

**How it shows.** A request with its name card is about 430 bytes, so it was shown as two frames, and a picture had only one. Nor could a white-on-black code be read.

**Cause.** Requests were cut into parts as small as receipts', and the reader looked only for dark squares on light.

**Fix.** A request is one frame. Picture files, and every eighth picture of the camera's, are also searched as negatives. Each way was tried on one picture of each of 60 simulated market scenes:

| Request | A frame as before | One frame | The plain text |
|---|---|---|---|
| 428 bytes | 53 squares wide | 69 | 81 |
| 588 bytes | 49 | 81 | 93 |

All six were read in all 60, so the simulation does not tell them apart. One frame was chosen over the plain text because it is less dense, and a real camera may be worse.

**Test.** `TestOnePictureOfARequestIsEnoughEvenInWhiteOnBlack` and `TestLong_OneScreenshotOfARequestCanBePaidEvenInWhiteOnBlack`.
