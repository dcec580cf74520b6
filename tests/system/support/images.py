"""Small images of the machine's BusyBox, which needs no library."""

import hashlib
import io
import json
import tarfile
from pathlib import Path

PROGRAMS = "sh cat chown echo env hostname httpd id ip ls mkdir pwd rm sleep stat su wget".split()
USERS = {
    "etc/passwd": "root:x:0:0::/root:/bin/sh\nweb:x:33:34::/srv:/bin/sh\n",
    "etc/group": "root:x:0:\nweb:x:34:\nlogs:x:4:other,web\n",
}


def tar_of(members):
    """Bytes or text make a file, and a Path a link to it. What is in srv/ is web's."""
    with io.BytesIO() as whole:
        with tarfile.open(fileobj=whole, mode="w") as tar:
            for name, content in members.items():
                entry = tarfile.TarInfo(name)
                entry.mode = 0o755
                entry.uid = 33 if name.startswith("srv/") else 0
                if isinstance(content, Path):
                    entry.type, entry.linkname, content = tarfile.SYMTYPE, str(content), b""
                content = content.encode() if isinstance(content, str) else content
                entry.size = len(content)
                tar.addfile(entry, io.BytesIO(content))
        return whole.getvalue()


def busybox(programs=PROGRAMS):
    links = {f"bin/{name}": Path("/bin/busybox") for name in programs}
    return {"bin/busybox": Path("/bin/busybox").read_bytes(), **links, **USERS}


def save_image(path, *layers, **settings):
    """Writes it as `docker save` does, and returns its digest. `settings` are such as Entrypoint."""
    tars = {f"{number}/layer.tar": tar_of(layer) for number, layer in enumerate(layers)}
    digests = [digest_of(tar) for tar in tars.values()]
    configuration = json.dumps({"config": settings, "rootfs": {"diff_ids": digests}})
    manifest = json.dumps([{"Config": "config.json", "Layers": list(tars)}])
    path.write_bytes(tar_of({**tars, "config.json": configuration, "manifest.json": manifest}))
    return digest_of(configuration.encode())


def write_root(folder, members):
    for name, content in members.items():
        path = folder / name
        path.parent.mkdir(parents=True, exist_ok=True)
        if isinstance(content, Path):
            path.symlink_to(content)
        else:
            path.write_bytes(content.encode() if isinstance(content, str) else content)
            path.chmod(0o755)


def digest_of(content):
    return "sha256:" + hashlib.sha256(content).hexdigest()
