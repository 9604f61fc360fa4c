package replica

import "testing"

func TestCopyIsNotRegisteredBeforeItIsVerified(t *testing.T) {
	if f, _ := newTakeoverFixture(t); !f.isUnverifiedCopy || f.isRegistered() {
		t.Errorf("isUnverifiedCopy is %t and isRegistered is %t, expected true and false", f.isUnverifiedCopy, f.isRegistered())
	}
}

// Validator 3 is a copy too. A unit would end the stall before it has its own inventories.
func TestCopyDelaysItsFirstUnitForAPeerWithoutSigningState(t *testing.T) {
	f, _ := newTakeoverFixture(t)
	f.deliverInventories(f.ownStart.id, 0, 2, 3)
	f.inventories[3].hasSigningState = false
	f.deliverInventories(f.ownStart.id, 0, 1)
	if f.advanceTime(2*inventoryRequestInterval - 1); f.isUnverifiedCopy || f.getSigner() != nil {
		t.Fatalf("isUnverifiedCopy is %t, expected false and no signer before the delay has ended", f.isUnverifiedCopy)
	}
	if f.advanceTime(1); f.getSigner() == nil {
		t.Error("the copy has no signer after the delay")
	}
}

func TestInventoriesFromBeforeAnInterruptionDoNotCount(t *testing.T) {
	f, _ := newTakeoverFixture(t)
	f.deliverInventories(f.ownStart.id, 0, 1, 2)
	f.startDuplicate()
	if f.deliverInventories(f.ownStart.id, 0, 3); f.getSigner() != nil {
		t.Fatal("the copy may sign without further inventories of validators 1 and 2")
	}
	if f.deliverInventories(f.ownStart.id, 0, 1, 2); f.getSigner() == nil {
		t.Error("the copy may not sign after all inventories")
	}
}
