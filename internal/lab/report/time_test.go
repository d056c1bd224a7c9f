package report

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"tidewater.example/sealed/internal/lab/history"
	"tidewater.example/sealed/internal/lab/meter"
)

func TestStepsSayWhatTheSlowestTradesWaitedFor(t *testing.T) {
	const ms = time.Millisecond
	h := new(history.History)
	for i := range 199 {
		trade := history.Trade{Due: time.Duration(i) * ms, ID: history.ID{byte(i), 1}, To: 1}
		trade.Began = trade.Due + ms
		trade.Calls = history.Calls{First: trade.Began + 2*ms, Last: trade.Began + 2*ms, Count: 1}
		if i < 2 {
			trade.Part, trade.Calls.Last, trade.Calls.Count = 7, trade.Calls.First+900*ms, 2
		}
		dated := trade.Calls.Last + 30*ms
		trade.Done = dated + 40*ms
		h.Trades = append(h.Trades, trade)
		h.Heard = append(h.Heard, history.Heard{Member: 1, ID: trade.ID, Got: history.Content{To: 1}, Dated: dated, Done: dated + 50*ms})
	}
	members := []Step{{"late", 1, 1, 1, 1}, {"member", 2, 2, 2, 2}, {"retries", 0, 0, 900, 900}}

	var heard Time
	heard.addSteps(h)
	if want := append(members, Step{"to_block", 30, 30, 30, 30}, Step{"to_receipt", 40, 40, 40, 40}, Step{"to_heard", 50, 50, 50, 50}); !reflect.DeepEqual(heard.Steps, want) {
		t.Errorf("with hearing, the steps are %v, want %v", heard.Steps, want)
	}
	if want := []PartOfSlowest{{7, 100}}; !reflect.DeepEqual(heard.SlowestByPart, want) {
		t.Errorf("the slowest are of %v, want %v", heard.SlowestByPart, want)
	}

	var unheard Time
	h.Heard = nil
	unheard.addSteps(h)
	if want := append(members, Step{"ledger", 70, 70, 70, 70}); !reflect.DeepEqual(unheard.Steps, want) {
		t.Errorf("without hearing, the steps are %v, want %v", unheard.Steps, want)
	}
}

func TestMachinesAndGatewaysAreRankedWithinTheirKind(t *testing.T) {
	const load = 10 * time.Second
	var usage []meter.Usage
	for i := range 10 {
		host, busy := fmt.Sprint("h", i), time.Duration(i)*time.Second
		usage = append(usage, meter.Usage{
			Host: host, CPU: map[string]time.Duration{"gateway": busy},
			Samples: []meter.Sample{{}, {At: load, Busy: busy, Kernel: busy / 2, Idle: load - busy}, {At: 2 * load, Busy: busy, Idle: time.Hour}},
			Stages:  []meter.Stage{{Gateway: host, Name: "acks", Mean: busy}},
		})
	}
	usage = append(usage, meter.Usage{Host: "h0", CPU: map[string]time.Duration{meter.Clients: 0}, Samples: usage[0].Samples})

	var got Time
	got.addMachines(usage, load)
	got.addStages(usage)
	idle := Use{Host: "h0", Idle: 100}
	want := Time{
		Stages: []Stage{{"acks", 4000, 8000, 9000, "h9"}},
		Machines: []MachineGroup{
			{"clients, gateway", 1, idle, idle, idle},
			{"gateway", 9, Use{"h5", 25, 25, 0, 0, 50}, Use{"h9", 45, 45, 0, 0, 10}, Use{"h9", 45, 45, 0, 0, 10}},
		},
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
