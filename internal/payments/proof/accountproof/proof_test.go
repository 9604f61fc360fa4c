package accountproof_test

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof/accountprooftest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const (
	snapshotInterval = 32
	initialCount     = 300
	// fullHeight has changes in every level.
	fullHeight = 2*snapshotInterval - 1
)

// getAddress returns addresses of which each 4 share their first bytes.
func getAddress(number int) (address chain.PublicKey) {
	binary.BigEndian.PutUint32(address[:], uint32(number/4)*2654435761)
	address[31] = byte(-number)
	return address
}

// testChain is the state after the block of commit.
type testChain struct {
	random                     *rand.Rand
	accounts                   []accountprooftest.Account
	activation, base, snapshot *accountproof.State
	changes                    *accountproof.Changes
	commit                     chain.Commit
}

func newTestChain(blockCount int) *testChain {
	c := &testChain{random: rand.New(rand.NewPCG(1, 1))}
	for number := range initialCount {
		c.accounts = append(c.accounts, accountprooftest.Account{Address: getAddress(number), Balance: uint64(number), Nonce: uint64(number % 7)})
	}
	c.activation = accountprooftest.NewState(0, 0, c.accounts)
	c.base, c.changes = c.activation, accountproof.NewChanges(&c.activation.Summary)
	for range blockCount {
		c.addBlock()
	}
	return c
}

func (c *testChain) addBlock() {
	before := slices.Clone(c.accounts)
	for range 1 + c.random.IntN(4) {
		c.accounts = append(c.accounts, accountprooftest.Account{Address: getAddress(len(c.accounts))})
	}
	for range c.random.IntN(16) {
		changed := &c.accounts[c.random.IntN(len(c.accounts))]
		changed.Balance, changed.EntryCount = c.random.Uint64N(1<<53), changed.EntryCount+1
	}
	c.commit.Height++
	c.commit.Time += 100
	// The latest possible height lets the frozen level exist together with all others.
	if c.snapshot != nil && c.commit.Height%snapshotInterval == 0 {
		c.base, c.commit.SnapshotHeight, c.commit.SnapshotRoot = c.snapshot, c.snapshot.Height, c.snapshot.ComputeHash()
	}
	c.changes = c.changes.AddBlock(&c.commit, snapshotInterval, accountprooftest.ComputeChanges(before, c.accounts))
	c.commit.StateRoot = c.changes.ComputeStateRoot()
	if c.commit.Height%snapshotInterval == 0 {
		c.snapshot = accountprooftest.NewState(c.commit.Height, c.commit.Time, c.accounts)
		c.snapshot.GenesisCount = initialCount
	}
}

func (c *testChain) proveCurrent(tb testing.TB, number int) []byte {
	tb.Helper()
	encoded, err := c.base.ProveCurrent(c.changes, getAddress(number))
	testutil.RequireNoError(tb, err)
	return encoded
}

func (c *testChain) getExpectedAccount(number int) accountproof.Account {
	expected := accountproof.Account{Height: c.commit.Height, Time: c.commit.Time}
	if number < len(c.accounts) {
		expected.Exists, expected.Index, expected.IsGenesisAccount = true, uint32(number), number < initialCount
		expected.Balance, expected.EntryCount = c.accounts[number].Balance, c.accounts[number].EntryCount
	}
	return expected
}

func TestCurrentProofsMatchTheAccounts(t *testing.T) {
	c := newTestChain(0)
	for range 3 * snapshotInterval {
		c.addBlock()
		for number := int(c.commit.Height % 5); number < len(c.accounts)+20; number += 5 {
			account, err := accountproof.Verify(&c.commit, getAddress(number), c.proveCurrent(t, number))
			if expected := c.getExpectedAccount(number); err != nil || account != expected {
				t.Fatalf("account %d is %+v with error %v, expected %+v", number, account, err, expected)
			}
		}
	}
}

func TestActivationProofShowsTheNonceOfAnAccountThatChangedSince(t *testing.T) {
	c := newTestChain(3 * snapshotInterval)
	number := slices.IndexFunc(c.accounts, func(account accountprooftest.Account) bool { return account.Nonce != 0 && account.EntryCount != 0 })
	encoded, err := c.activation.ProveActivation(c.changes, getAddress(number))
	testutil.RequireNoError(t, err)
	expected := accountproof.Account{
		IsActivation: true, Exists: true, IsGenesisAccount: true, Index: uint32(number), Balance: uint64(number), Nonce: uint64(number % 7),
	}
	if account, err := accountproof.Verify(&c.commit, getAddress(number), encoded); err != nil || account != expected {
		t.Fatalf("the account is %+v with error %v, expected %+v", account, err, expected)
	}
}

// A proof may also hold for another address, but only with the right result for that one.
func TestProofOfOneAddressGivesNoWrongResultForAnother(t *testing.T) {
	c := newTestChain(fullHeight)
	for proved := 0; proved < len(c.accounts)+20; proved += 7 {
		encoded := c.proveCurrent(t, proved)
		for number := range len(c.accounts) + 20 {
			account, err := accountproof.Verify(&c.commit, getAddress(number), encoded)
			if expected := c.getExpectedAccount(number); err == nil && account != expected {
				t.Fatalf("the proof of address %d shows address %d as %+v, expected %+v", proved, number, account, expected)
			}
		}
	}
}

// lyingSource denies the existence of every account.
type lyingSource struct {
	accountproof.Source
	omitted chain.PublicKey
}

func (lyingSource) FindAccount(chain.PublicKey) (index uint32, exists bool, _ error) {
	return 0, false, nil
}

func (s lyingSource) ListAddresses(bucket accountproof.Bucket) ([]chain.PublicKey, error) {
	addresses, err := s.Source.ListAddresses(bucket)
	return slices.DeleteFunc(addresses, func(address chain.PublicKey) bool { return address == s.omitted }), err
}

func TestFalseAbsenceIsRejected(t *testing.T) {
	c, address := newTestChain(fullHeight), getAddress(5)
	for omitted, expectedError := range map[chain.PublicKey]string{address: "the addresses of bucket", {1}: "its bucket lists it"} {
		lying := *c.base
		lying.Source = lyingSource{c.base.Source, omitted}
		encoded, err := lying.ProveCurrent(c.changes, address)
		testutil.RequireNoError(t, err)
		_, err = accountproof.Verify(&c.commit, address, encoded)
		testutil.CheckErrorContains(t, err, expectedError)
	}
}

func TestProofOfAnotherStateIsRejected(t *testing.T) {
	c, address := newTestChain(2*snapshotInterval+1), getAddress(5)
	earlier := c.proveCurrent(t, 5)
	c.addBlock()
	uncommitted, snapshotError := c.snapshot.ProveSnapshot(address)
	wrongBase, baseError := c.activation.ProveCurrent(c.changes, address)
	wrongActivation, activationError := c.base.ProveActivation(c.changes, address)
	testutil.RequireNoError(t, errors.Join(snapshotError, baseError, activationError))
	for index, encoded := range [][]byte{earlier, uncommitted, wrongBase, wrongActivation, nil, make([]byte, accountproof.MaxSize+1)} {
		if _, err := accountproof.Verify(&c.commit, address, encoded); !errors.Is(err, chain.ErrInvalid) {
			t.Errorf("proof %d has the error %v, expected %v", index, err, chain.ErrInvalid)
		}
	}
}

// listSampleNumbers returns an account that never changed, one of the newest block and an absent one.
func (c *testChain) listSampleNumbers() []int {
	unchanged := slices.IndexFunc(c.accounts, func(account accountprooftest.Account) bool { return account.EntryCount == 0 })
	return []int{unchanged, len(c.accounts) - 1, len(c.accounts)}
}

func TestEveryChangedByteIsRejected(t *testing.T) {
	c := newTestChain(fullHeight)
	for _, number := range c.listSampleNumbers() {
		encoded := c.proveCurrent(t, number)
		// The first byte selects the state, so another value can be valid for that state.
		for offset := 1; offset < len(encoded); offset++ {
			changed := slices.Clone(encoded)
			changed[offset] ^= 1 << (offset % 8)
			for _, wrong := range [][]byte{changed, encoded[:offset]} {
				if _, err := accountproof.Verify(&c.commit, getAddress(number), wrong); !errors.Is(err, chain.ErrInvalid) {
					t.Fatalf("a change at offset %d of the proof of account %d has the error %v", offset, number, err)
				}
			}
		}
	}
}

func TestEntriesAreAttachedOnlyIfTheyMatchTheirRoots(t *testing.T) {
	c := newTestChain(fullHeight)
	loaded := c.changes.OmitEntries()
	for depth := range accountproof.LevelCount {
		if _, err := c.base.ProveCurrent(loaded, getAddress(len(c.accounts))); !errors.Is(err, accountproof.ErrChangesUnknown) {
			t.Fatalf("the error without level %d is %v, expected %v", depth, err, accountproof.ErrChangesUnknown)
		}
		createdParts, changedParts := c.changes.ListEntries(depth)
		created, changed := slices.Concat(loadRuns(createdParts)...), slices.Concat(loadRuns(changedParts)...)
		_, err := loaded.AttachEntries(depth, created, changed[:len(changed)-1])
		testutil.CheckErrorContains(t, err, "do not match")
		loaded, err = loaded.AttachEntries(depth, created, changed)
		testutil.RequireNoError(t, err)
	}
	c.changes = loaded
	_, err := accountproof.Verify(&c.commit, getAddress(0), c.proveCurrent(t, 0))
	testutil.RequireNoError(t, err)
}

func TestAddressSetDoesNotDependOnEarlierSets(t *testing.T) {
	var addresses []byte
	var set *accountproof.AddressSet
	// The number of buckets doubles four times.
	for count := uint32(50); count < 1100; count += 50 {
		for number := len(addresses) / 32; number < int(count); number++ {
			address := getAddress(number)
			addresses = append(addresses, address[:]...)
		}
		set = accountproof.NewAddressSet(set, count)
		set.AddAddresses(addresses[32*set.GetAccountCount():])
		rebuilt := accountproof.NewAddressSet(nil, count)
		if rebuilt.AddAddresses(addresses); set.ComputeRoot() != rebuilt.ComputeRoot() {
			t.Fatalf("the extended set of %d addresses differs from a new one", count)
		}
	}
}

// The sizes give chunks with one leaf, with a partial leaf or subtree, and a last chunk of one account.
func TestLeavesOfEveryShapeMatchTheChunkHash(t *testing.T) {
	var accounts []accountprooftest.Account
	for _, count := range []int{1, 32, 33, 64, 65, 513, 1025, 1700, 16384, 32769} {
		for len(accounts) < count {
			accounts = append(accounts, accountprooftest.Account{Address: getAddress(len(accounts)), Balance: uint64(len(accounts))})
		}
		state := accountprooftest.NewState(8, 1, accounts)
		for _, number := range []int{0, count / 3, count * 9 / 10, count - 1} {
			encoded, err := state.ProveSnapshot(getAddress(number))
			testutil.RequireNoError(t, err)
			account, err := accountproof.Verify(&chain.Commit{Height: state.Height, Time: state.Time, SnapshotRoot: state.ComputeHash()}, getAddress(number), encoded)
			if err != nil || account.Balance != uint64(number) {
				t.Fatalf("account %d of %d is %+v with error %v", number, count, account, err)
			}
		}
	}
}

func FuzzVerify(f *testing.F) {
	c := newTestChain(fullHeight)
	for _, number := range c.listSampleNumbers() {
		f.Add(uint16(number), c.proveCurrent(f, number))
	}
	f.Fuzz(func(t *testing.T, number uint16, encoded []byte) {
		account, err := accountproof.Verify(&c.commit, getAddress(int(number)), encoded)
		if expected := c.getExpectedAccount(int(number)); err == nil && !account.IsActivation && account != expected {
			t.Fatalf("the account is %+v, expected %+v", account, expected)
		}
	})
}
