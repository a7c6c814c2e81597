Status: open

Found by: a model that reviewed the sync on thin lines.

# 3322: A silent lapse of signal can end a command, which blames the committee

**How it shows.** At 200 kbit/s, with 4 s of signal in every 10 and no reset, `surrender` with 3,000 payments ended after 55 s with "the committee did not answer in time". A second try finished. `statement` can fail in the same way.

**Test.** None yet.
