package lanewire

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"path"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// OnBehalf is the option of a call that is passed on for another caller, whom the server should see and not Ebb.
type OnBehalf struct {
	grpc.EmptyCallOption
	Authority, UserAgent string
}

// CallerOf returns for whom a call with this incoming metadata was passed on, if it was.
func CallerOf(incoming metadata.MD) (caller OnBehalf, passedOn bool) {
	caller = OnBehalf{Authority: strings.Join(incoming[":authority"], ""), UserAgent: strings.Join(incoming["user-agent"], "")}
	return caller, caller.UserAgent != userAgent
}

// options is what a call's grpc.CallOptions ask of it before its end.
type options struct {
	codec                 codec
	compressor, authority string
	maxSend, maxReceive   int
	userAgent             *string // nil for the lane's own
	waitForReady          bool
	credentials           credentials.PerRPCCredentials
}

func readOptions(r Request) (options, error) {
	o := options{authority: r.Authority, maxSend: MaxEncoded, maxReceive: MaxFrame}
	var subtype string
	for _, option := range r.Options {
		switch option := option.(type) {
		case grpc.CompressorCallOption:
			if o.compressor = option.CompressorType; o.compressor == encoding.Identity {
				o.compressor = ""
			}
		case grpc.ContentSubtypeCallOption:
			subtype = option.ContentSubtype
		case grpc.ForceCodecCallOption:
			o.codec = codec{name: option.Codec.Name(), v1: option.Codec}
		case grpc.ForceCodecV2CallOption:
			o.codec = codec{name: option.CodecV2.Name(), v2: option.CodecV2}
		case grpc.MaxSendMsgSizeCallOption:
			o.maxSend = min(option.MaxSendMsgSize, MaxEncoded)
		case grpc.MaxRecvMsgSizeCallOption:
			o.maxReceive = min(option.MaxRecvMsgSize, MaxEncoded)
		case grpc.FailFastCallOption:
			o.waitForReady = !option.FailFast
		case grpc.AuthorityOverrideCallOption:
			o.authority = option.Authority
		case OnBehalf:
			o.authority, o.userAgent = option.Authority, &option.UserAgent
		case grpc.PerRPCCredsCallOption:
			o.credentials = option.Creds
		}
	}
	if o.codec.v1 != nil || o.codec.v2 != nil {
		o.codec.name = cmp.Or(subtype, strings.ToLower(o.codec.name))
		return o, nil
	}
	var known bool
	if o.codec, known = codecNamed(subtype); !known {
		return o, status.Errorf(codes.Internal, "no codec named %q is registered", subtype)
	}
	return o, nil
}

func (o options) withCredentials(ctx context.Context, md metadata.MD, method string, secure bool) (metadata.MD, error) {
	if o.credentials == nil {
		return md, nil
	}
	info := credentials.RequestInfo{Method: method}
	if secure {
		info.AuthInfo = tlsInfo(tls.ConnectionState{})
	} else if o.credentials.RequireTransportSecurity() {
		return nil, status.Error(codes.Unauthenticated, "the call's credentials need TLS, and no certificates were given")
	}
	added, err := o.credentials.GetRequestMetadata(credentials.NewContextWithRequestInfo(ctx, info), "https://"+o.authority+path.Dir(method))
	if _, isStatus := status.FromError(err); !isStatus {
		err = status.Errorf(codes.Internal, "the call's credentials: %v", err)
	}
	return metadata.Join(md, metadata.New(added)), err
}

// Unsent is the error of a call that had no connection. As in grpc-go, it has no peer.
type Unsent struct{ Status *status.Status }

func (u Unsent) Error() string { return u.Unwrap().Error() }

// Unwrap returns the status as an error.
func (u Unsent) Unwrap() error { return u.Status.Err() }

// GRPCStatus is for status.FromError.
func (u Unsent) GRPCStatus() *status.Status { return u.Status }

// finish serves the options that learn how a call ended. The reply is nil if there was none.
func finish(r Request, reply *pb.LaneReply, err error) {
	for _, option := range r.Options {
		switch option := option.(type) {
		case grpc.HeaderCallOption:
			*option.HeaderAddr = unpack(reply.GetHeader())
		case grpc.TrailerCallOption:
			*option.TrailerAddr = unpack(reply.GetTrailer())
		case grpc.PeerCallOption:
			if !errors.As(err, new(Unsent)) {
				*option.PeerAddr = peer.Peer{Addr: name(r.Authority), LocalAddr: name("")}
			}
		}
	}
	for _, option := range r.Options {
		if option, ok := option.(grpc.OnFinishCallOption); ok {
			option.OnFinish(err)
		}
	}
}
