package mesh

// queue is a first-in, first-out ring that grows on demand.
type queue[Element any] struct {
	ring         []Element
	head, length int
}

func (q *queue[Element]) pushBack(element Element) {
	if q.length == len(q.ring) {
		grown := make([]Element, max(4, 2*len(q.ring)))
		copy(grown[copy(grown, q.ring[q.head:]):], q.ring[:q.head])
		q.ring, q.head = grown, 0
	}
	q.ring[(q.head+q.length)&(len(q.ring)-1)] = element
	q.length++
}

func (q *queue[Element]) getFront() Element { return q.ring[q.head] }

func (q *queue[Element]) popFront() Element { return q.removeElement(q.head, 1) }

func (q *queue[Element]) popBack() Element { return q.removeElement(q.head+q.length-1, 0) }

func (q *queue[Element]) removeElement(index, headStep int) Element {
	var zero Element
	mask := len(q.ring) - 1
	element := q.ring[index&mask]
	q.ring[index&mask] = zero
	q.head, q.length = (q.head+headStep)&mask, q.length-1
	return element
}

func (q *queue[Element]) getBack() Element { return q.ring[(q.head+q.length-1)&(len(q.ring)-1)] }
