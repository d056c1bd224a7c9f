// Package stored has only tests. They show that a ledger which format version 1
// left on its disks opens, whole, in today's build.
package stored
