package main

import (
	"encoding/json"
	"strings"
	"testing"

	"ferrowmere.coop/tallyline/lab/report"
)

// Each run must keep every promise, and show that its lies or its abuse really happened.
func TestLong_LiesAndAbuseCostTimeButNoPromise(t *testing.T) {
	t.Parallel()
	for do, evidence := range map[string][]string{
		"lie-yes":                           {"lies_sent_oversized_grants", "lies_sent_false_times", "lies_rejected_command"},
		"lie-split":                         {"lies_sent_rival_confirmations", "lies_rejected_equivocation", "lies_rejected_vote"},
		"lie-junk":                          {"lies_sent_false_refusals", "lies_sent_false_history", "lies_rejected_vote"},
		"lie-slow,lie-empty":                {"lies_sent_held_answers", "lies_sent_held_messages", "lies_sent_empty_blocks"},
		"lie-flood":                         {"lies_sent_flooded_commands", "lies_rejected_command"},
		"lie-hoard,lie-greedy,lie-withhold": {"lies_sent_hoarded_bundles", "lies_sent_greedy_bytes", "lies_sent_withheld_messages"},

		"forged-syncs,looping-device,endless-replays": {"abuse_bad_signature", "abuse_busy", "abuse_confirmed"},
	} {
		t.Run(do, func(t *testing.T) {
			takeTurn(t)
			fault, _ := json.Marshal(map[string]any{"do": strings.Split(do, ","), "at": 0, "nodes": []int{5, 6}})
			var r report.Report
			call(t, 0, &r, "run", "testdata/trade.json", "--fault", string(fault))
			for _, key := range evidence {
				if len(r.Faults) != 1 || r.Faults[0].Evidence[key] == 0 {
					t.Errorf("no %s in %+v", key, r.Faults)
				}
			}
			expect(t, "confirmed", r.Spends.Confirmed, r.Spends.Saved)
		})
	}
}

// Some payers never come back, so their receipts settle only if they are handed in.
func TestLong_LiesAboutCutsRelaysAndRoomKeepNoReceiptFromSettling(t *testing.T) {
	t.Parallel()
	for do, evidence := range map[string][]string{
		"lie-cut":     {"lies_sent_syncs_cut_short", "lies_sent_relays_cut_short"},
		"lie-yes":     {"lies_sent_forged_relays", "lies_rejected_command"},
		"lie-full":    {"lies_sent_denials_of_room"},
		"lie-trickle": {"lies_sent_trickles_of_room", "lies_sent_hand_ins_passed_over"},
	} {
		t.Run(do, func(t *testing.T) {
			takeTurn(t)
			var r report.Report
			call(t, 0, &r, "run", "testdata/relays.json", "--fault", `{"do": ["`+do+`"], "at": 0, "nodes": [5, 6]}`)
			expect(t, "confirmed", r.Spends.Confirmed, r.Spends.Saved)
			for _, key := range evidence {
				if r.Faults[0].Evidence[key] == 0 {
					t.Errorf("no %s in %+v", key, r.Faults)
				}
			}
		})
	}
}

func TestLong_StalledUploadsKeepNoSyncOut(t *testing.T) {
	takeTurn(t)
	var r report.Report
	call(t, 0, &r, "run", "testdata/trade.json", "--fault", `{"do": ["stalled-uploads"], "at": 0, "nodes": [6]}`)
	if evidence := r.Faults[0].Evidence; evidence["beside_confirmed"] == 0 || evidence["beside_kept_out"] > 0 {
		t.Errorf("the largest syncs, beside the attack: %v", evidence)
	}
	expect(t, "confirmed", r.Spends.Confirmed, r.Spends.Saved)
}

func TestLong_SlowDisksAndAFarNodeCostTimeButNoPromise(t *testing.T) {
	takeTurn(t)
	var r report.Report
	call(t, 0, &r, "run", "testdata/trade.json", "--node-rtt", "300ms", "--far-nodes", "6", "--node-cores", "2",
		"--fault", `{"do": ["slow-disk"], "at": 0, "by": 0.1}`)
	if r.Faults[0].Evidence["slow_fsyncs"] == 0 || r.Wait.P50 < 300 || r.Cost.PeerBytesPerSync == 0 {
		t.Errorf("the faults did not show: %v, waits of %+v, %+v", r.Faults[0].Evidence, r.Wait, r.Cost)
	}
	expect(t, "confirmed", r.Spends.Confirmed, r.Spends.Saved)
}
