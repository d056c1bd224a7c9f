// Package meter measures what a cluster's processes use during a run.
package meter

import "time"

// Clients is the role of the process that makes the load. The others are those
// of package devnet.
const Clients = "clients"

// Usage is what the processes of one machine used during a run.
type Usage struct {
	Machine   Machine
	Host      string
	Processes []string // the names of the nodes and gateways that were measured
	Load      *Load    // set if the measuring process was a part of the load

	CPU           map[string]time.Duration // by role, summed over its processes
	SentBytes     map[string]uint64        // likewise, of all that they wrote to connections
	PeakRSS       map[string]uint64        // by role, in bytes, of its largest process
	PeakOpenFiles map[string]int           // by role, of the process that had most
	OutOfFiles    []string                 // the processes that came to their limit of open files
	DeliveryBytes uint64                   // sent by gateways to dealers, with the framing
	KeptBytes     []int64                  // how much each node's data grew
	Samples       []Sample                 // about one a second
	Stages        []Stage                  // of each gateway
}

// A Stage is the mean time that one gateway's batches spent on a part of their way.
type Stage struct {
	Gateway, Name string
	Mean          time.Duration
}

// A Load names a part of the load.
type Load struct {
	Part        int
	RealClients int // controllers with an SDK client of their own
}

// A Sample is what the whole machine had done by some time. Its durations are totals.
type Sample struct {
	At time.Duration // since the load began

	// The time of all cores together: running programs or the kernel, idle, idle while
	// a disk was awaited, and kept from a virtual machine by its host.
	Busy, Idle, DiskWait, Steal time.Duration
	Kernel                      time.Duration // a part of Busy

	Own      time.Duration // CPU of the measuring process
	RunQueue int           // threads that were running, or waiting for a core
}

// A Machine is the hardware that a figure was measured on.
type Machine struct {
	CPU       string `json:"cpu"`
	Cores     int    `json:"cores"`
	MemoryMiB uint64 `json:"memory_mib"`
	System    string `json:"system"`
	Go        string `json:"go"`
}
