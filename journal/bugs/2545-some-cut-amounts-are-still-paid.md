Status: open

Found by: a model that tested the fix of [2542](2542-a-looser-reader-let-wrong-files-through.md).

# 2545: Some cut amounts are still paid

**How it shows.** Under `account,amount,ref`, a file in which every wage is typed like `125,432` and no row has a reference pays 125.00. `412,50 repairs` below `380.00,wages` pays 412.00. A heading such as `Amount (Lipas)`, whose part of a unit is on no list, is read as the unit.

**Cause.** The reader weighs signs, so that it can still read `380,117` with a reference of 117, or `7,50 eggs`. Each change of the weights has moved errors between this page and [2543](2543-right-files-are-refused-as-doubtful.md). The first of these files was refused at b16f41dc.

**What to try.** Stop weighing: refuse every unquoted comma that could cut an amount, unless the next column's heading says that it holds numbers. That refuses more right files.

**Test.** `TestNoTypedFileIsReadOtherwiseThanItWasMeant`, in `cmd/tallyline`, is expected to fail.
