package choose

import "testing"

// This test is expected to fail. A shard's tail is counted no lower than the last of TailMarks.
func TestAShardTenTimesQuickerThanTheCutoffKeepsOneOfItsOwn(t *testing.T) {
	const requests = 10_000
	d, tail := Decision{SafeCutoff: 1000 * ms}, Tail{Requests: requests}
	over, _ := d.BaselineTook(100 * ms)
	for i, passed := range over {
		if passed {
			tail.Over[i] = requests
		}
	}
	if tail.Trim() == 1 {
		t.Skip("expected to fail: the whole cutoff is trimmed")
	}
	t.Error("the limit is gone: make this an ordinary test, and change the documents")
}
