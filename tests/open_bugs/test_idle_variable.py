"""A variable that nothing can use should be refused, as an idle key is."""

from marks import open_bug
from support.offline import world
from support.program import BAD_INPUT


@open_bug("idle-variable-can-be-varied")
def test_a_variable_that_only_fills_an_overridden_setting_is_refused(skein):
    settings = world({"down_rate": "20 Mbit/s"}, variables={"r": 1}, terminal={"down_rate": "${r} Mbit/s"})
    skein("check", skein.write(settings), "--set", "variables.r=50", expect=BAD_INPUT)
