// Package stored has only tests. They show that the ledgers which each earlier
// release left on their disks open, whole, in today's build.
package stored
