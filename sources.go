// Package maren holds the sources that the maren binary needs to build runtimes outside a checkout.
package maren

import "embed"

// Sources holds the SDK and the bundled applications.
//
//go:embed LICENSE sdk/*.go sdk/sdktest/*.go runtimes/*/*.go
var Sources embed.FS
