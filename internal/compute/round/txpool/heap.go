package txpool

// heapItem is an element of an indexedHeap.
type heapItem[Item any] interface {
	isBefore(other Item) bool
	// setIndex records the item's index in the heap, or -1 once it has left.
	setIndex(index int)
}

// indexedHeap implements heap.Interface.
type indexedHeap[Item heapItem[Item]] []Item

func (h *indexedHeap[Item]) Len() int           { return len(*h) }
func (h *indexedHeap[Item]) Less(i, j int) bool { return (*h)[i].isBefore((*h)[j]) }

func (h *indexedHeap[Item]) Swap(i, j int) {
	items := *h
	items[i], items[j] = items[j], items[i]
	items[i].setIndex(i)
	items[j].setIndex(j)
}

func (h *indexedHeap[Item]) Push(value any) {
	item := value.(Item)
	item.setIndex(len(*h))
	*h = append(*h, item)
}

func (h *indexedHeap[Item]) Pop() any {
	lastIndex := len(*h) - 1
	item := (*h)[lastIndex]
	clear((*h)[lastIndex:])
	*h = (*h)[:lastIndex]
	item.setIndex(-1)
	return item
}
