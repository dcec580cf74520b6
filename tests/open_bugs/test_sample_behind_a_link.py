"""Where a sample that is `valid` gives another loss than the exact model's."""

from marks import open_bug
from support.program import FINISHED
from test_sample_verdict import in_tandem, loss


@open_bug("sample-drops-too-many-behind-a-link")
def test_a_sampled_run_is_late_or_loses_what_the_whole_load_does(skein):
    whole, sampled = in_tandem(skein, 540, 0.3, expect=FINISHED)
    off = abs(loss(sampled.summary["real"]) - loss(whole.summary["real"]))
    assert sampled.summary["verdict"] == "late" or off < 0.01
