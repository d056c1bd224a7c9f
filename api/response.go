package api

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"sync"

	"connectrpc.com/connect/v2/connectproto"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"tidewater.example/sealed/api/internal/frames"
)

// An empty item takes two bytes in a response and a hundred in memory, so
// MaxResponse alone would let a lying gateway cost a member gigabytes.
const (
	maxFields  = 1 << 15 // five times those of the fullest page of blocks
	maxRefusal = 8 << 10 // Connect takes time by the square of an error's details
)

// maxReceiptResponse has room for the largest receipt or proof of absence.
const maxReceiptResponse = 64 << 10

// MaxCommitteeInRefusal is the largest committee that fits in a SubmitResponse. Only very long names make a larger one.
const MaxCommitteeInRefusal = maxReceiptResponse - 16

// maxPartResponse has room for the largest part of a manifest. A member asks each gateway for up to 16 at once.
const maxPartResponse = 16 << 10

// maxRosterResponse has room for a piece of a roster beside the largest head, whose 2,048 gateways take 1.2 MB.
const maxRosterResponse = 2 << 20

// responseLimit returns the most bytes that a client takes in answer to a procedure. A process
// may have thousands of trades in flight, and a liar could hold back the last byte of each answer.
func responseLimit(procedure string) int {
	switch procedure {
	case GatewayServiceSubmitProcedure, GatewayServiceLookupProcedure:
		return maxReceiptResponse
	case GatewayServiceManifestPartProcedure:
		return maxPartResponse
	case GatewayServiceRosterProcedure:
		return maxRosterResponse
	}
	return MaxResponse
}

// cutRefusal bounds the body of an error, which is JSON and passes no codec.
func cutRefusal(r *http.Response) {
	if r.StatusCode != http.StatusOK {
		r.Body = http.MaxBytesReader(nil, r.Body, maxRefusal)
	}
}

// reportProgress serves WithProgress for a response by HTTP. The headers count as the answer's beginning.
func reportProgress(ctx context.Context, r *http.Response) {
	if r.StatusCode != http.StatusOK {
		return
	}
	arrived := frames.Progress(ctx)
	arrived()
	r.Body = reportingBody{r.Body, arrived}
}

type reportingBody struct {
	io.ReadCloser
	arrived func()
}

func (b reportingBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if n > 0 {
		b.arrived()
	}
	return n, err
}

// A waryCodec counts a response's fields before it makes anything of them.
type waryCodec struct {
	*connectproto.BinaryCodec
	buffers sync.Pool
}

func newWaryCodec() *waryCodec {
	return &waryCodec{connectproto.NewBinaryCodec(), sync.Pool{New: func() any { return new(bytes.Buffer) }}}
}

func (c *waryCodec) UnmarshalRead(_ context.Context, from io.Reader, response any) error {
	buffer, m := c.buffers.Get().(*bytes.Buffer), response.(proto.Message)
	defer c.buffers.Put(buffer)
	buffer.Reset()
	if _, err := buffer.ReadFrom(from); err != nil {
		return err
	}
	return decodeResponse(buffer.Bytes(), m)
}

// decodeResponse copies what it keeps of data.
func decodeResponse(data []byte, m proto.Message) error {
	if fields(data, m.ProtoReflect().Descriptor()) > maxFields {
		return errors.New("the response has too many fields")
	}
	// Whoever keeps a part of the response must not keep a liar's padding with it.
	return proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(data, m)
}

// fields counts those of a message and of all within it, as far as they are well formed.
func fields(data []byte, of protoreflect.MessageDescriptor) (count int) {
	for ; count <= maxFields; count++ {
		number, kind, size := protowire.ConsumeField(data)
		if size < 0 {
			break
		}
		if f := of.Fields().ByNumber(number); f != nil && f.Message() != nil && kind == protowire.BytesType {
			_, _, tag := protowire.ConsumeTag(data)
			inner, _ := protowire.ConsumeBytes(data[tag:])
			count += fields(inner, f.Message())
		}
		data = data[size:]
	}
	return count
}
