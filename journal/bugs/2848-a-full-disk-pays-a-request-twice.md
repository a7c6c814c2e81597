Status: fixed

Found by: a model that tested the clients.

# 2848: A device with a full disk pays a request that the committee says is paid

**How it showed.** A device had room in its log, but not for its table of sales or for an upgrade. With signal, it paid a request that another device had paid. It also left its own payment unconfirmed, so the other paid again, and it never paid a new standing order.

**Cause.** The committee's answer counted only once it was stored, and a failure to store it passed for no signal.

**Fix.** The draft of the payment carries whatever could not be stored, and the check takes that in, whether or not its transaction is then saved. So does an order's first payment. An answer with nothing in it needs no room.

**Cost.** None.

**Tests.** `TestADeviceWithNoRoomForTheCommitteesAnswerStillHeedsIt`, `TestADeviceWithNoRoomForTheCommitteesAnswerStillJudgesAnOrdersFirstPayment` and `TestAWalletWithNoRoomForItsTableDoesNotPayWhatAnotherDeviceHasPaid`. The tester's script passes on a real full disk.
