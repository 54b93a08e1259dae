"""Lets pip install the client with nothing to download, since a cluster's machines often reach no index."""

import base64
import hashlib
import re
import zipfile
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent


def build_wheel(wheel_directory: str, config_settings: Any = None, metadata_directory: Any = None) -> str:
    [version] = re.findall(r"project\(lazuli VERSION (\S+)", (HERE.parent / "CMakeLists.txt").read_text())
    info = f"lazuli-{version}.dist-info"
    files = {f"lazuli/{path.name}": path.read_bytes() for path in sorted(HERE.glob("lazuli/*")) if path.is_file()}
    files[f"{info}/METADATA"] = (f"Metadata-Version: 2.1\nName: lazuli\nVersion: {version}\n"
                                 "Summary: A client for Lazuli clusters\nRequires-Python: >=3.9\n").encode()
    files[f"{info}/WHEEL"] = b"Wheel-Version: 1.0\nGenerator: lazuli\nRoot-Is-Purelib: true\nTag: py3-none-any\n"
    record = ""
    for name, data in files.items():
        digest = base64.urlsafe_b64encode(hashlib.sha256(data).digest()).decode().rstrip("=")
        record += f"{name},sha256={digest},{len(data)}\n"
    files[f"{info}/RECORD"] = f"{record}{info}/RECORD,,\n".encode()
    wheel = f"lazuli-{version}-py3-none-any.whl"
    with zipfile.ZipFile(Path(wheel_directory) / wheel, "w", zipfile.ZIP_DEFLATED) as archive:
        for name, data in files.items():
            archive.writestr(name, data)
    return wheel
