Status: fixed

Found by: a model, as second reader of the fix of 318.

# 362: One long name hides an order's other columns

**How it showed.** In Chromium, 1,280 pixels wide, an import with one name of 60 letters showed only names: every credit limit and key was scrolled out of the table. Ordinary host names did that to a handover's addresses for browsers. A phone's width was fine.

**Cause.** Only on a narrow screen could a word in a table be broken.

**Fix.** On an order's page it always can.

**Tests.** `TestLong_AnApproverCanReadEveryTableAtAnyWidth`.

**Cost.** None.

**Second reader.** With the fix taken out, the test found tables cut off at 1,280 and 1,024 pixels.
