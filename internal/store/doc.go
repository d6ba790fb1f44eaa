// Package store is the authenticated ordered key-value store of validators and compute nodes.
package store
