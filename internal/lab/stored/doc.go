// Package stored has only tests. They show that the ledgers which format versions 1 and 2
// left on their disks open, whole, in today's build.
package stored
