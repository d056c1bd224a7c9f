// Package theft tests the ratchet of node keys (docs/spec/keys.md) on whole clusters,
// whose keys are copied, lost and restored. It holds only tests.
//
// A cluster runs either inside the test, on disks in memory that can lose power
// (machine_test.go), or as processes of the stock program (stock_test.go). In both
// cases the tests judge by the blocks, which they replay themselves (cluster_test.go).
package theft
