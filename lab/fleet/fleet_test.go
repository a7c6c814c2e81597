package fleet

import (
	"context"
	"encoding/json"
	"testing"
	"testing/synctest"
	"time"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/internal/ledger/ledgertest"
	"ferrowmere.coop/tallyline/lab/tally"
	"ferrowmere.coop/tallyline/lab/workload"
)

func TestAClosingSyncDoesNotWaitForAnotherDevicesRound(t *testing.T) {
	charter, err := json.Marshal(ledgertest.New(t).Roster().Charter)
	if err != nil {
		t.Fatal(err)
	}
	enrolment := &Enrolment{
		Charter: charter, IDs: IDs{{Account: 1, Device: 1}},
		Workload: []byte(`{"groups": {"town": {"accounts": 2, "credit_limit": 100}}, "events": [{"do": ["replay"], "at": 0}]}`),
	}
	plan, _, err := enrolment.Open()
	if err != nil {
		t.Fatal(err)
	}
	job := &Job{Enrolment: enrolment, End: time.Second, Parallel: 2, Workers: 1}
	for d := range plan.Shard(0, 1) {
		job.Devices = append(job.Devices, d)
	}
	synctest.Test(t, func(t *testing.T) {
		f, err := newFleet(job)
		if err != nil {
			t.Fatal(err)
		}
		// An errand that nobody runs holds up all that come after it, so nothing here uses the network.
		holdUp := func(a *actor) { a.queue.join(&errand{action: workload.Replay}) }
		quick, slow := f.actors[0], f.actors[1]
		quick.owed = 1
		holdUp(quick)
		holdUp(slow)
		ctx, stop := context.WithCancel(t.Context())
		go f.run(ctx, time.Now())

		time.Sleep(2 * job.End) // both are still in their rounds when the last falls due
		holdUp(quick)
		quick.queue.finish(tally.Cut)
		time.Sleep(Patience / 2)
		synctest.Wait()
		if quick.playing.Load() > 0 {
			t.Error("the device's round did not end")
		} else if len(quick.queue.errands) < 2 {
			t.Errorf("%v after its own round ended, a device with a spend has not begun its closing sync", Patience/2)
		}

		stop()
		quick.queue.finish(tally.Cut)
		slow.queue.finish(tally.Cut)
		time.Sleep(Patience)
	})
}

func TestADeviceWhoseReturnFailedMakesNoNewAppointment(t *testing.T) {
	a := &actor{fleet: &fleet{plan: &workload.Plan{Workload: &workload.Workload{}}}}
	over, end := context.WithCancel(t.Context())
	end()
	a.comeBack(over, &errand{unplanned: true, appointment: new(client.Appointment)})
	a.fleet.comingBack.Wait()
	if a.callOff != nil {
		t.Error("it waits, with no client to wait with")
	}
}
