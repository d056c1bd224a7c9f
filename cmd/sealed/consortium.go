package main

import (
	"context"
	"errors"
	"slices"

	"tidewater.example/sealed/internal/base/code"
	"tidewater.example/sealed/internal/crypto/sign"
	"tidewater.example/sealed/internal/ops/authority"
	"tidewater.example/sealed/internal/ops/setup"
	"tidewater.example/sealed/internal/ops/status"
	"tidewater.example/sealed/internal/protocol/committee"
	"tidewater.example/sealed/internal/protocol/genesis"
	"tidewater.example/sealed/internal/protocol/ledger"
	"tidewater.example/sealed/internal/storage/config"
)

type proposeReplaceAuthority struct {
	proposeFlags
	Authority []holderKey `required:"" placeholder:"KEY" help:"The public key of a holder from now on. Repeat it for each, and for those who stay."`
	Threshold int         `required:"" placeholder:"K" help:"How many of them must sign."`
}

func (c *proposeReplaceAuthority) Run(ctx context.Context) error {
	return c.proposeOn(ctx, authority.ReplaceAuthority, func(p *authority.Proposal, o *status.Observer, s *status.Survey) error {
		p.Bequeath(ctx, o, s, genesis.Authority{Threshold: c.Threshold, Keys: keysAs[sign.PublicKey](c.Authority)})
		return nil
	})
}

type proposeAddNode struct {
	proposeFlags
	descriptorFlag
	crowdingFlag
	Seat  []int    `placeholder:"SEAT" help:"The seats whose pools the nodes join, in turn. The default keeps the operator and the site in few pools, and fills the smallest."`
	Names []string `arg:"" optional:"" name:"name" help:"The default is every node of the descriptor that the ledger lacks."`
}

func (c *proposeAddNode) Run(ctx context.Context) error {
	c.crowding = c.crowdingFlag
	return c.proposeOn(ctx, authority.AddNodes, func(p *authority.Proposal, o *status.Observer, s *status.Survey) (err error) {
		p.Descriptor, err = setup.LoadDescriptor(c.Descriptor)
		if err != nil {
			return err
		}
		newcomers, err := c.newcomers(ctx, o, s, p.Descriptor)
		p.Nodes = authority.PlaceBySite(&s.Registry.Registry, newcomers, p.Descriptor.Sites(), c.Seat)
		return err
	})
}

func (c *proposeAddNode) newcomers(ctx context.Context, o *status.Observer, s *status.Survey, d *setup.Descriptor) (nodes []committee.Node, err error) {
	names := c.Names
	for _, p := range d.Processes {
		if len(c.Names) == 0 && p.Role == setup.Node {
			names = append(names, p.Name)
		}
	}
	for _, name := range names {
		node, err := d.Node(name)
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, node)
	}
	if len(c.Names) > 0 {
		return nodes, nil
	}
	// A descriptor keeps the nodes that were retired. If the search for those is cut short, try says so.
	nodes, err = authority.Newcomers(ctx, o, s, nodes)
	switch {
	case len(nodes) == 0:
		return nil, code.BadConfig.Errorf("descriptor: it has no node that the ledger lacks; have %s run `sealed operator add-node`", d.Operator)
	case errors.Is(err, code.Unconfirmed):
		return nodes, nil
	}
	return nodes, err
}

type proposeRetireNode struct {
	proposeFlags
	Operator string   `placeholder:"NAME" help:"Retire every node of this operator."`
	Names    []string `arg:"" optional:"" name:"name"`
}

func (c *proposeRetireNode) Validate() error {
	if (c.Operator == "") == (len(c.Names) == 0) {
		return errors.New("name some nodes, or else give --operator")
	}
	return nil
}

func (c *proposeRetireNode) Run(ctx context.Context) error {
	return c.propose(ctx, authority.RetireNodes, func(p *authority.Proposal, r *genesis.Registry) error {
		names := c.Names
		for _, node := range slices.Concat(r.Pools...) {
			if node.Operator == c.Operator {
				names = append(names, node.Name)
			}
		}
		if len(names) == 0 {
			return unlisted("operator", c.Operator)
		}
		for _, name := range names {
			node, seat, listed := r.NodeNamed(name)
			if !listed {
				return unlisted("node", name)
			}
			p.Nodes = append(p.Nodes, ledger.SeatedNode{Seat: seat, Node: node})
		}
		return nil
	})
}

type proposeSetAddress struct {
	proposeFlags
	Moves []string `arg:"" name:"name-and-address" help:"A node's name and its new host:port, for each node that moves."`
}

func (c *proposeSetAddress) Validate() error {
	if len(c.Moves)%2 != 0 {
		return errors.New("give each node's name and then its new host:port")
	}
	return nil
}

func (c *proposeSetAddress) Run(ctx context.Context) error {
	for move := range slices.Chunk(c.Moves, 2) {
		if config.CheckAddresses("address", move[1]) != nil {
			return code.BadConfig.Errorf("%q is not one address; give the host:port of %s, like node1.example.org:7400", move[1], move[0])
		}
	}
	return c.propose(ctx, authority.MoveNodes, func(p *authority.Proposal, r *genesis.Registry) error {
		for move := range slices.Chunk(c.Moves, 2) {
			node, seat, listed := r.NodeNamed(move[0])
			if !listed {
				return unlisted("node", move[0])
			}
			if node.Address == move[1] {
				return code.BadConfig.Errorf("address: the ledger lists %s at %s already", move[0], move[1])
			}
			node.Address = move[1]
			p.Nodes = append(p.Nodes, ledger.SeatedNode{Seat: seat, Node: node})
		}
		return nil
	})
}
