Status: fixed

Found by: the model that reviewed version 4. Release 3 has it too.

# 3206: A comma in a note, or a second list, hid an amount

**How it shows.** Under `account,note,amount,hours`, the row `10000119,rate, 12.50,400.00` paid 12.50, though its author had left out the hours and meant 400.00. A second list beside the first, under headings that the reader does not know, was left out.

**Fix.** Both files now need their total. The first is known by a space after the comma before the amount, with none after the next. The second is known by an account number and then an amount, to the right of the amount that is read.

**What no reader can tell.** `rate,12.50,400.00` with no space is, byte for byte, a right row with 400 hours. Only `--total`, which any file may be given, shows that.

**Test.** `TestAnAmountThatANoteOrASecondListCouldHideNeedsTheTotal`.
