package store

// The tests that use the oracle are in package store_test, because the oracle imports this package.
const (
	TestDirectory  = testDirectory
	DiskBlockBytes = diskBlockBytes
)

var (
	TestChain     = testChain
	DrawOptions   = drawOptions
	CheckTree     = checkTree
	SyncDirectory = syncDirectory
	IsPebbleFile  = isPebbleFile
)
