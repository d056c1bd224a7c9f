// Package rot tests real clusters whose disks are damaged. It holds only tests.
//
// Each test starts four dealers, four standbys and a gateway as processes, saves
// trades through the SDK, damages files, and compares what comes back with the
// receipts. The rig is in three files: cluster_test.go runs the processes,
// damage_test.go finds and flips bits, and trades_test.go saves and checks.
// kinds_test.go lists every kind of file that a node keeps, and flips_test.go damages each.
package rot
