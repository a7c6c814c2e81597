Status: fixed

Found by: a tester, at e5629717, and the model that reviewed that commit.

# 4109: A reply did not do what a sync does, and did not say so

**How it showed.** An expired grant under a lowered cap or limit got no new grant by parcel. A lost device freed nothing, and the wallet said that the reply had no news and that nothing was lost. The command line blamed an overtaken parcel on a backup. The wallet called a device synced while a standing order waited.

**Cause.** Only a sync knew to give back and ask again, and each front end worded the verdict by itself.

**Fix.** One function gives the next step for a sync and for a reply, and both front ends word that step. A parcel gives back an expired grant with its second request, which does nothing if the first has renewed it.

**Test.** `TestOneDeliveryDoesWhatOneSyncDoesOrSaysWhatIsLeft`, in `client`, and `TestLong_AReplySaysThatItsDeviceIsLostAndWhatIsLeftToDo`, in `web`.

**Cost.** At first, a parcel that was packed by a wrong clock ended a live grant. That is [bug 4403](4403-a-parcel-packed-by-a-wrong-clock-ends-a-grant.md).
