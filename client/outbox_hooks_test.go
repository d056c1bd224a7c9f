package client

import "tidewater.example/sealed/internal/storage/queue"

// OutboxOn opens an outbox on a simulated disk.
func (m *Member) OutboxOn(disk queue.Disk) *Outbox {
	return &Outbox{member: m, where: "memory", log: queue.New(disk)}
}
