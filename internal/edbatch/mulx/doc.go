// Package mulx multiplies points of edwards25519 by tables of their multiples, with the instructions of BMI2 and ADX.
//
// It serves the amd64 processors that lack AVX-512 IFMA, and is empty on other architectures and under the build tag
// purego. All inputs are public, so nothing here runs in constant time.
package mulx
