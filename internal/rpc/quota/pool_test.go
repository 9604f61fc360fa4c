package quota

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestFullPoolSelectsItsVictim(t *testing.T) {
	const capacity, refused = 16, -1
	// A group has leaseCount leases of size 1, of one client or of one client each.
	type group struct {
		class       Class
		leaseCount  int
		isOneClient bool
	}
	for name, test := range map[string]struct {
		groups        []group
		class         Class
		isFirstClient bool
		victimIndex   int
	}{
		"client above its share":  {[]group{{ClassIdle, 8, false}, {ClassPayment, 8, true}}, ClassBulk, false, 8},
		"idle above a share":      {[]group{{ClassIdle, 16, true}}, ClassPayment, true, 15},
		"idle within a share":     {[]group{{ClassIdle, 16, false}}, ClassPayment, false, 0},
		"lowest class":            {[]group{{ClassPayment, 8, false}, {ClassBulk, 8, false}}, ClassQuery, false, 8},
		"reserved share":          {[]group{{ClassBulk, 1, false}, {ClassPayment, 15, false}}, ClassQuery, false, 1},
		"own lower class":         {[]group{{ClassBulk, 16, true}}, ClassPayment, true, 0},
		"own equal class":         {[]group{{ClassBulk, 16, true}}, ClassBulk, true, refused},
		"requester above a share": {[]group{{ClassPayment, 8, true}, {ClassIdle, 8, false}}, ClassQuery, true, refused},
	} {
		pool := NewPool(capacity)
		var leases []*Lease
		for _, holders := range test.groups {
			firstIndex := len(leases)
			for range holders.leaseCount {
				client := makeClient(len(leases))
				if holders.isOneClient {
					client = makeClient(firstIndex)
				}
				leases = append(leases, pool.NewLease(client, holders.class, func() {}))
				leases[len(leases)-1].TryResize(1)
			}
		}
		requester := makeClient(capacity)
		if test.isFirstClient {
			requester = makeClient(0)
		}
		isGranted := pool.NewLease(requester, test.class, func() {}).TryResize(1)
		victimIndex := slices.IndexFunc(leases, func(lease *Lease) bool { return lease.isEvicted })
		if victimIndex != test.victimIndex || isGranted != (victimIndex != refused) {
			t.Errorf("%s: victim is %d and isGranted is %t, expected victim %d", name, victimIndex, isGranted, test.victimIndex)
		}
	}
}

func TestPoolAccountsForEveryLease(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const capacity = 64
		pool, classes := NewPool(capacity), rapid.Uint8Range(0, uint8(ClassPayment))
		var leases []*Lease
		for index := range 12 {
			leases = append(leases, pool.NewLease(makeClient(index%5), Class(classes.Draw(t, "class")), func() {}))
		}
		for range 50 {
			lease := leases[rapid.IntRange(0, len(leases)-1).Draw(t, "index")]
			lease.TryResize(rapid.Int64Range(0, 2*capacity).Draw(t, "size"))
			lease.SetClass(Class(classes.Draw(t, "class")))
			if usage := pool.GetStats().Usage; usage > capacity {
				t.Fatalf("usage is %d, expected at most %d", usage, capacity)
			}
		}
		for _, lease := range leases {
			lease.Release()
		}
		if pool.stats.Usage != 0 || len(pool.leases)+len(pool.clientUsages) != 0 || pool.classUsages != [ClassCount]int64{} {
			t.Fatalf("released pool has usages %v and %v", pool.clientUsages, pool.classUsages)
		}
	})
}
