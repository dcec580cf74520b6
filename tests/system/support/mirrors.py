"""What a running cluster's mirrors have of a host's output."""

import struct

from .waiting import wait_until

CONTENT, BLOCK_HEADER = 2, 20


def whole_blocks(path):
    """A block of output comes in slices, and counts only once it is whole."""
    try:
        stored, pieces, at = path.read_bytes(), [], 0
    except FileNotFoundError:  # A new edition has taken its place.
        return b""
    while at + 8 <= len(stored):
        kind, length = struct.unpack_from("<II", stored, at)
        if kind == CONTENT and at + 16 + length <= len(stored):
            pieces.append(stored[at + 8 : at + 8 + length])
        at += 16 + length
    content, end = b"".join(pieces), 0
    while end + BLOCK_HEADER <= len(content):
        following = end + BLOCK_HEADER + struct.unpack_from("<I", content, end + 4)[0]
        if following > len(content):
            break
        end = following
    return content[:end]


def has_mirrored(data_folder, host, written):
    """Whether it has the end of these random bytes of that host's output, which are stored as they are."""
    mirrors = map(whole_blocks, data_folder.glob(f"store/open/*.output-{host}-*"))
    return any(written[-32:-16] in mirror or written[-16:] in mirror for mirror in mirrors)


def mirrors_with(cluster, written):
    """How many mirrors of h1's output have them."""
    return sum(has_mirrored(cluster.folder / name, 1, written) for name in cluster.names)


def sealed_mirrors(holders):
    """Both mirrors of a dead host's part in its two holders' data folders, once each has both."""

    def sealed():
        return [path for folder in holders for path in folder.glob("store/runs/*/mirror-*")]

    wait_until(lambda: len(sealed()) == 4, "the mirrors")
    return sealed()
