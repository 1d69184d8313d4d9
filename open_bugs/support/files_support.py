"""What the scripts about files share: a cluster whose folder of files is the working folder, small
files, and a bucket.
"""

import hashlib
import os
import subprocess
import threading
import time
import warnings
from email.utils import formatdate
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote, urlsplit

import kit

warnings.simplefilter("ignore")


def cluster(*flags, **options):
    os.environ["XDG_CACHE_HOME"] = str(kit.SCRATCH / "cache")
    lab = kit.Cluster(5, *flags, **options)
    os.chdir(lab.files)
    return lab


def tell(lab, *words, **options):
    """Runs a command, and prints how it ended."""
    done = lab.cli(*words, **options)
    said = done.stderr.strip() or "".join(done.stdout.strip().splitlines()[-1:])
    print(f"$ halocline {' '.join(map(str, words))}\n  exit {done.returncode}: {said[:400]}")
    return done


def must(lab, *words):
    """Runs a command of the set-up."""
    done = lab.cli(*words)
    assert done.returncode == 0, done.stderr
    return done


def ncgen(path, cdl, kind="nc4"):
    subprocess.run(
        ["ncgen", "-k", kind, "-o", path], input=f"netcdf a {{ {cdl} }}", text=True, check=True
    )


def cf_bounds(path, time="time"):
    """A file's time bounds as CF, ncdump and Iris read them: in the units of their coordinate. To the minute."""
    import datetime

    import cftime
    import netCDF4

    with netCDF4.Dataset(path) as file:
        owner = file[time]
        numbers = file[getattr(owner, "bounds", None) or owner.climatology][:].astype("f8").filled()
        dates = cftime.num2date(numbers, owner.units, getattr(owner, "calendar", "standard"))
    return [
        [(date + datetime.timedelta(seconds=30)).strftime("%Y-%m-%d %H:%M") for date in row]
        for row in dates
    ]


class Bucket:
    """The bucket `sea`, in memory and on loopback, for reading. Listings come in pages of `page` keys.

    `etag(bytes)` gives an object's ETag, and `listing(query)` may give the body of a listing in place of the true one.
    """

    def __init__(self, page=1000):
        self.objects, self.page = {}, page
        self.etag = lambda body: f'"{hashlib.md5(body).hexdigest()}"'
        self.listing = lambda query: None
        bucket = self

        class Handler(BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def log_message(self, *_):
                pass

            def do_GET(self):
                status, body, headers = bucket.answer(
                    urlsplit(self.path), self.headers.get("Range")
                )
                self.send_response(status)
                for name, value in {"Content-Length": len(body), **headers}.items():
                    self.send_header(name, str(value))
                self.end_headers()
                self.wfile.write(body if self.command == "GET" else b"")

            do_HEAD = do_GET

        ThreadingHTTPServer.request_queue_size = 128
        server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.endpoint = f"http://127.0.0.1:{server.server_port}"
        self.location = f'[[location]]\nurl = "s3://sea"\nendpoint = "{self.endpoint}"\naccess_key_id = "mockid"\nsecret_access_key = "mocksecret"\n'

    def put(self, key, body, **headers):
        self.objects[key] = (bytes(body), int(time.time()), headers)

    def put_folder(self, folder, prefix):
        for top, _, names in os.walk(folder):
            for name in names:
                with open(f"{top}/{name}", "rb") as file:
                    self.put(f"{prefix}{top[len(folder) :]}/{name}", file.read())

    def answer(self, url, span):
        key, query = unquote(url.path)[1:].partition("/")[2], dict(parse_qsl(url.query))
        if "list-type" in query:
            return 200, self.listing(query) or self.list(query), {"Content-Type": "application/xml"}
        if key not in self.objects:
            return 404, b"<Error><Code>NoSuchKey</Code></Error>", {}
        body, changed, more = self.objects[key]
        headers = {
            "ETag": self.etag(body),
            "Last-Modified": formatdate(changed, usegmt=True),
            **more,
        }
        if not span:
            return 200, body, headers
        first, last = map(int, span.removeprefix("bytes=").split("-"))
        last = min(last, len(body) - 1)
        return (
            206,
            body[first : last + 1],
            {"Content-Range": f"bytes {first}-{last}/{len(body)}", **headers},
        )

    def list(self, query):
        prefix, rows = query.get("prefix", ""), {}
        for key, (body, changed, _) in sorted(self.objects.items()):
            name, slash, _ = key[len(prefix) :].partition("/")
            if not key.startswith(prefix):
                continue
            if slash and query.get("delimiter"):
                rows[f"{prefix}{name}/"] = (
                    f"<CommonPrefixes><Prefix>{prefix}{name}/</Prefix></CommonPrefixes>"
                )
            else:
                when = time.strftime("%Y-%m-%dT%H:%M:%S.000Z", time.gmtime(changed))
                rows[key] = (
                    f"<Contents><Key>{key}</Key><Size>{len(body)}</Size><ETag>{self.etag(body)}</ETag>"
                    f"<LastModified>{when}</LastModified></Contents>"
                )
        rows, start = list(rows.values()), int(query.get("continuation-token", 0))
        end = start + self.page
        more = (
            f"true</IsTruncated><NextContinuationToken>{end}</NextContinuationToken>"
            if end < len(rows)
            else "false</IsTruncated>"
        )
        return f"<ListBucketResult><IsTruncated>{more}{''.join(rows[start:end])}</ListBucketResult>".encode()
