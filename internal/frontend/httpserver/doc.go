// Package httpserver holds the error format, the limits and the server settings that the relay, the
// gateway and the explorer share.
package httpserver
