// Package repository holds the checks of the source tree and the documentation.
package repository
