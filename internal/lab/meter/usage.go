// Package meter measures what a cluster's processes use during a run.
package meter

import "time"

// Clients is the role of the process that makes the load. The others are those
// of package devnet.
const Clients = "clients"

// Usage is what the processes of one machine used during a run.
type Usage struct {
	Machine       Machine
	CPU           map[string]time.Duration // by role, summed over its processes
	PeakRSS       map[string]uint64        // by role, in bytes, of its largest process
	DeliveryBytes uint64                   // sent by gateways to dealers, with the framing
	KeptBytes     []int64                  // how much each node's data grew
}

// A Machine is the hardware that a figure was measured on.
type Machine struct {
	CPU       string `json:"cpu"`
	Cores     int    `json:"cores"`
	MemoryMiB uint64 `json:"memory_mib"`
	System    string `json:"system"`
	Go        string `json:"go"`
}
