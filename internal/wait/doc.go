// Package wait sleeps and polls until a context ends.
package wait
