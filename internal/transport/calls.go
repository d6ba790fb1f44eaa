package transport

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/transport/ratelimit"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// GetCallerAddress requires the context of a handler of a server from NewServer.
func GetCallerAddress(ctx context.Context) string {
	return GetStreamMeter(ctx).connection.RemoteAddr().String()
}

// limitAnonymousCalls covers the methods that work for anyone. RuntimeService limits its callers itself,
// because only it can tell whether they have a role, and every other stream needs a registered key.
func limitAnonymousCalls(calls *ratelimit.RateLimiter, getRegistry func() *protocol.Registry) grpc.UnaryServerInterceptor {
	return func(ctx context.Context, request any, method *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		if key, hasKey := GetPeerKey(ctx); method.FullMethod == pb.RuntimeService_Call_FullMethodName || hasKey && getRegistry().FindNodeByKey(key) != nil {
			return handler(ctx, request)
		}
		address := GetCallerAddress(ctx)
		bucket := calls.GetBucket(address)
		if !bucket.Allow() {
			return nil, status.Errorf(codes.ResourceExhausted, "address=%s exceeds max_anonymous_calls_per_second=%v", address, bucket.Limit())
		}
		response, err := handler(ctx, request)
		sizeBytes := proto.Size(request.(proto.Message)) + proto.Size(response.(proto.Message))
		// The size is known only now, so the bucket may go into debt.
		bucket.ReserveN(time.Now(), sizeBytes/protocol.CallUnitBytes)
		return response, err
	}
}
