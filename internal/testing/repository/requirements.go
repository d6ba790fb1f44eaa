//go:build requirements

package repository

// Dependencies require versions of genproto that still contain the module genproto/googleapis/rpc.
// A go.work file that uses this module would select one, and make gRPC's imports ambiguous. This
// file is never compiled; its import makes `go mod tidy` keep a version from after the split.
import _ "google.golang.org/genproto/protobuf/field_mask"
