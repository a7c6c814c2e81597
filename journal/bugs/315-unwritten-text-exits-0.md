Status: fixed

Found by: the review of 13a9591.

# 315: Text that cannot be written exits 0

**How it showed.** With a full disk, `report --csv > file` left a short file and exited 0. So did `statement`, and every answer in text.

**Cause.** Text is printed with calls whose errors nobody read.

**Fix.** Each command's standard output keeps its first error, and a command whose output had one fails, whoever did the printing.

**Tests.** `TestAnAnswerInTextThatCannotBeWrittenIsAFailure`.

**Cost.** None.

**Second reader.** With the fix taken out, its test failed for each of its commands.
