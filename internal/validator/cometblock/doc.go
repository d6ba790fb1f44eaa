// Package cometblock converts CometBFT's headers and commits to the compact form that package
// verify checks. It is separate so that clients do not link CometBFT.
package cometblock
