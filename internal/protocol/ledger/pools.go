package ledger

import (
	"errors"
	"fmt"
	"slices"

	"tidewater.example/sealed/internal/base/quorum"
	"tidewater.example/sealed/internal/base/wire"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/genesis"
)

// MaxDecreeNodes bounds the nodes that one decree adds, retires or moves.
const MaxDecreeNodes = 256

// A SeatedNode is a node and the seat of its pool. A decree names nodes whole, so
// that holders with no network see the very entries that the ledger will compare.
type SeatedNode struct {
	Seat int `json:"seat"`
	committee.Node
}

func (n *SeatedNode) Code(c *wire.Codec) {
	c.Int(&n.Seat, quorum.MaxSeats-1)
	n.Node.Code(c)
}

// Newcomers returns the nodes that d lists for the first time.
func (d *Decree) Newcomers() (nodes []committee.Node) {
	switch d.Act {
	case ReplaceNode:
		nodes = append(nodes, d.Node)
	case AddNodes:
		for _, n := range d.Nodes {
			nodes = append(nodes, n.Node)
		}
	}
	return nodes
}

// amendPools adds, retires or moves the decree's nodes. The caller checks the result.
func (d *Decree) amendPools(r *genesis.Registry) error {
	if len(d.Nodes) == 0 {
		return errors.New("it names no node")
	}
	for _, n := range d.Nodes {
		if n.Seat < 0 || n.Seat >= len(r.Pools) {
			return fmt.Errorf("there is no seat %d; they are numbered from 0 to %d", n.Seat, len(r.Pools)-1)
		}
		pool := r.Pools[n.Seat]
		i := slices.IndexFunc(pool, func(listed committee.Node) bool {
			if d.Act == MoveNodes {
				listed.Address = n.Address
			}
			return listed == n.Node
		})
		switch {
		case d.Act == AddNodes:
			if err := checkOperator(r, n.Node); err != nil {
				return err
			}
			r.Pools[n.Seat] = append(pool, n.Node)
		case i < 0:
			return fmt.Errorf("the pool of seat %d does not list node %s as the decree does", n.Seat, committee.Printable(n.Name))
		case d.Act == MoveNodes:
			pool[i] = n.Node
		case len(pool) == 1:
			return fmt.Errorf("node %s is the last of the pool of seat %d; add another there first", committee.Printable(n.Name), n.Seat)
		default:
			r.Pools[n.Seat] = slices.Delete(pool, i, i+1)
		}
	}
	return nil
}

// CheckHeir is the check of an added node's operator, for a replacement. Blocks do not need it, so the authority's tools make it.
func (d *Decree) CheckHeir(before *genesis.Registry) error {
	sibling := func(n committee.Node) bool {
		return n.Operator == d.Node.Operator && n.OperatorKey == d.Node.OperatorKey
	}
	if d.Act != ReplaceNode || slices.ContainsFunc(slices.Concat(before.Pools...), sibling) {
		return nil
	}
	return checkOperator(before, d.Node)
}

// checkOperator keeps an operator from passing the limit on its seats under a second name.
func checkOperator(r *genesis.Registry, newcomer committee.Node) error {
	for _, pool := range r.Pools {
		for _, n := range pool {
			if n.OperatorKey == newcomer.OperatorKey && n.Operator != newcomer.Operator {
				return fmt.Errorf("operator %s has the key of operator %s; one operator has one name", committee.Printable(newcomer.Operator), committee.Printable(n.Operator))
			}
		}
	}
	return nil
}

// changeNodes tells the state of handovers what a decree does to the pools, which are then those of after.
func (d *draft) changeNodes(decree *Decree, after *genesis.Registry) error {
	var all []committee.Node
	bySeat := make([][]committee.Node, len(after.Pools))
	for _, n := range decree.Nodes {
		all, bySeat[n.Seat] = append(all, n.Node), append(bySeat[n.Seat], n.Node)
	}
	switch decree.Act {
	case AddNodes:
		return d.Handover.Add(all...)
	case MoveNodes:
		d.Handover.Move(all...)
		return nil
	}
	h := d.Handover.Clone() // a later pool may refuse
	for seat, leaving := range bySeat {
		if len(leaving) == 0 {
			continue
		}
		if err := h.Retire(after.Pools[seat], leaving...); err != nil {
			return err
		}
	}
	d.Handover = h
	return nil
}
