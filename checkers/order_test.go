package main

import (
	"math/rand"
	"testing"

	"github.com/anishathalye/porcupine"
)

// Twelve overlapping steps on one or two keys each, which are legal but for an occasional read of any value.
func story(dice *rand.Rand) (history []porcupine.Operation) {
	held := model.Init()[0].(row)
	anyValue := func() cell { return cell{true, true, string(rune('a' + dice.Intn(3)))} }
	for now := int64(0); now < 12; now++ {
		did := step{inDoubt: dice.Intn(8) == 0}
		for _, key := range dice.Perm(groupKeys)[:1+dice.Intn(4)/3] {
			if dice.Intn(2) == 0 {
				held[key] = anyValue()
				did.wrote[key] = held[key]
			} else if did.saw[key] = held[key]; dice.Intn(6) == 0 {
				did.saw[key] = anyValue()
			}
		}
		history = append(history, porcupine.Operation{Input: did, Call: now - dice.Int63n(5), Return: now + dice.Int63n(5)})
	}
	return history
}

func TestPartsGetTheVerdictOfTheWhole(t *testing.T) {
	split, whole := model.ToModel(), model.ToModel()
	whole.Partition = nil
	dice, legal := rand.New(rand.NewSource(1)), 0
	for i := 0; i < 4000; i++ {
		history := story(dice)
		verdict := porcupine.CheckOperations(whole, history)
		if porcupine.CheckOperations(split, history) != verdict {
			t.Fatalf("only the whole is %v: %+v", verdict, history)
		}
		if verdict {
			legal++
		}
	}
	if legal < 1000 || legal > 3000 {
		t.Errorf("%d of 4,000 are legal, so one verdict was hardly tried", legal)
	}
}

// Each key's own history is legal here, so only a part with both keys shows it.
func TestATransactionThatIsHalfAppliedShowsOnAnyTwoKeys(t *testing.T) {
	written := cell{true, true, "new"}
	for first := 0; first < groupKeys; first++ {
		for second := 0; second < groupKeys; second++ {
			var both, early, late step
			both.wrote[first], both.wrote[second] = written, written
			early.saw[first], late.saw[second] = written, cellOf(nil)
			history := []porcupine.Operation{
				{Input: both, Call: 0, Return: 9}, {Input: early, Call: 1, Return: 2}, {Input: late, Call: 3, Return: 4},
			}
			if porcupine.CheckOperations(model.ToModel(), history) {
				t.Errorf("keys %d and %d were judged apart", first, second)
			}
		}
	}
}
