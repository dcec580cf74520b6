import pytest


def open_bug(name, is_steady=True):
    """Marks a test that shows that bug by a failed assertion. An unsteady one may pass by luck."""
    return pytest.mark.xfail(reason=f"the open bug {name}", strict=is_steady, raises=AssertionError)
