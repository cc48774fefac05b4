"""boto3 against a running cluster. RealClientsTest provides the addresses and the keys."""

import base64
import contextlib
import hashlib
import io
import json
import os
import socket
import unittest
import urllib.error
import urllib.parse
import urllib.request
import zlib
from unittest import mock

import boto3
from botocore.auth import SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.config import Config
from botocore.exceptions import ClientError

MIB = 1 << 20
DAY = 24 * 3600  # The cluster's auth.max_url_life.
BUCKET = "boto"


def client(node, **config):
    # A retry could hide a wrong answer.
    return boto3.client("s3", endpoint_url=os.environ[node], config=Config(retries={"max_attempts": 0}, **config))


one, other = client("STORAGE_NODE"), client("COMPUTE_NODE")


def setUpModule():
    one.create_bucket(Bucket=BUCKET)


def read(key, **options):
    return other.get_object(Bucket=BUCKET, Key=key, **options)["Body"].read()


def fetch(url, method="GET", data=None, headers=None):
    """The status and the body. Unlike curl's, urllib's uploads get a content type unless they name one."""
    try:
        with urllib.request.urlopen(urllib.request.Request(url, data, headers or {}, method=method)) as reply:
            return reply.status, reply.read()
    except urllib.error.HTTPError as error:
        return error.code, error.read()


class Case(unittest.TestCase):
    def assert_fails(self, code, call, **arguments):
        with self.assertRaises(ClientError) as raised:
            call(Bucket=BUCKET, **arguments)
        self.assertEqual(raised.exception.response["Error"]["Code"], code)


class Objects(Case):
    def test_a_copy_keeps_or_replaces_metadata(self):
        body = os.urandom(2 * MIB)
        one.put_object(Bucket=BUCKET, Key="é +?", Body=body, CacheControl="max-age=60", Metadata={"by": "me"})
        source = {"Bucket": BUCKET, "Key": "é +?"}
        other.copy_object(Bucket=BUCKET, Key="kept", CopySource=source)
        other.copy_object(Bucket=BUCKET, Key="new", CopySource=source, MetadataDirective="REPLACE", Metadata={"a": "b"})

        kept = one.head_object(Bucket=BUCKET, Key="kept")
        self.assertEqual((kept["Metadata"], kept["CacheControl"]), ({"by": "me"}, "max-age=60"))
        self.assertEqual(kept["ETag"], '"%s"' % hashlib.md5(body).hexdigest())
        self.assertEqual(one.head_object(Bucket=BUCKET, Key="new")["Metadata"], {"a": "b"})
        self.assertTrue(read("new") == body)
        self.assert_fails("PreconditionFailed", one.copy_object, Key="x", CopySource=source, CopySourceIfMatch="no")

    def test_both_listings_page_and_a_batch_deletes(self):
        keys = sorted("many/%d +%%&é" % n for n in range(25))
        for key in keys:
            one.put_object(Bucket=BUCKET, Key=key)
        for listing in "list_objects", "list_objects_v2":
            pages = other.get_paginator(listing).paginate(Bucket=BUCKET, Prefix="many/", MaxKeys=10)
            self.assertEqual([entry["Key"] for page in pages for entry in page["Contents"]], keys)

        batch = [{"Key": key} for key in keys] + [{"Key": "k" * 1025}]
        result = one.delete_objects(Bucket=BUCKET, Delete={"Objects": batch})
        self.assertEqual([entry["Key"] for entry in result["Deleted"]], keys)
        self.assertEqual([entry["Code"] for entry in result["Errors"]], ["KeyTooLongError"])
        self.assertEqual(other.list_objects_v2(Bucket=BUCKET, Prefix="many/")["KeyCount"], 0)

    def test_errors_are_understood(self):
        self.assert_fails("NoSuchKey", one.get_object, Key="absent")
        self.assert_fails("NotImplemented", one.put_object_acl, Key="absent", ACL="public-read")
        self.assert_fails("NoSuchWebsiteConfiguration", one.get_bucket_website)
        self.assertRegex(one.head_bucket(Bucket=BUCKET)["ResponseMetadata"]["RequestId"], "^[0-9A-F]{16}$")


class Multipart(Case):
    def begin(self, key, *bodies):
        upload = {"Key": key, "UploadId": one.create_multipart_upload(Bucket=BUCKET, Key=key)["UploadId"]}
        parts = []
        for number, body in enumerate(bodies, 1):
            etag = (one, other)[number % 2].upload_part(Bucket=BUCKET, PartNumber=number, Body=body, **upload)["ETag"]
            parts.append({"PartNumber": number, "ETag": etag})
        return upload, parts

    def test_a_managed_transfer_has_the_etag_that_s3_would_give(self):
        body = os.urandom(17 * MIB)
        one.upload_fileobj(io.BytesIO(body), BUCKET, "clip", {"ContentType": "video/mp4", "Metadata": {"a": "b"}})
        other.copy({"Bucket": BUCKET, "Key": "clip"}, BUCKET, "clip copy")

        digests = b"".join(hashlib.md5(body[at:at + 8 * MIB]).digest() for at in range(0, len(body), 8 * MIB))
        head = other.head_object(Bucket=BUCKET, Key="clip")
        self.assertEqual(head["ETag"], '"%s-3"' % hashlib.md5(digests).hexdigest())
        self.assertEqual((head["ContentType"], head["Metadata"]), ("video/mp4", {"a": "b"}))
        self.assertTrue(read("clip copy") == body)

    def test_an_object_appears_only_when_completed_and_completing_again_is_harmless(self):
        first = os.urandom(5 * MIB)
        upload, parts = self.begin("late", first, b"left out", b"end")
        self.assert_fails("NoSuchKey", one.get_object, Key="late")

        chosen = {"Parts": [parts[0], parts[2]]}
        etags = [node.complete_multipart_upload(Bucket=BUCKET, MultipartUpload=chosen, **upload)["ETag"]
                 for node in (one, other)]
        self.assertEqual(etags[0], etags[1])
        self.assertTrue(read("late") == first + b"end")
        self.assert_fails("NoSuchUpload", one.list_parts, **upload)

    def test_a_bad_completion_writes_nothing(self):
        upload, parts = self.begin("bad", b"small", b"end")
        for code, named in [
            ("EntityTooSmall", parts),
            ("InvalidPartOrder", parts[::-1]),
            ("InvalidPart", [{"PartNumber": 1, "ETag": parts[1]["ETag"]}]),
            ("InvalidPart", [{"PartNumber": 3, "ETag": parts[1]["ETag"]}]),
        ]:
            self.assert_fails(code, one.complete_multipart_upload, MultipartUpload={"Parts": named}, **upload)
        self.assert_fails("NoSuchUpload", one.upload_part, Key="another", UploadId=upload["UploadId"], PartNumber=1)
        self.assert_fails("NoSuchKey", one.get_object, Key="bad")

    def test_parts_keep_their_checksums_and_a_completion_is_checked_against_them(self):
        def sha(body):
            return base64.b64encode(hashlib.sha256(body).digest()).decode()

        bodies = [os.urandom(5 * MIB), b"end"]
        upload, parts = self.begin("summed", *bodies)
        one.upload_part(Bucket=BUCKET, PartNumber=1, Body=bodies[0], ChecksumSHA256=sha(bodies[0]), **upload)
        listed = other.list_parts(Bucket=BUCKET, **upload)["Parts"]
        self.assertEqual([part.get("ChecksumSHA256") for part in listed], [sha(bodies[0]), None])

        def naming(contents):
            return {"Parts": [{**part, "ChecksumSHA256": sha(contents[i])} for i, part in enumerate(parts)]}

        for wrong in ([b"other", bodies[1]], [bodies[0], b"other"]):
            self.assert_fails("BadDigest", one.complete_multipart_upload, MultipartUpload=naming(wrong), **upload)
        one.complete_multipart_upload(Bucket=BUCKET, MultipartUpload=naming(bodies), **upload)

        kept = other.get_object_attributes(Bucket=BUCKET, Key="summed", ObjectAttributes=["ObjectParts"])
        self.assertEqual([part["ChecksumSHA256"] for part in kept["ObjectParts"]["Parts"]], list(map(sha, bodies)))
        last = other.get_object(Bucket=BUCKET, Key="summed", PartNumber=2, ChecksumMode="ENABLED")
        self.assertEqual((last["ChecksumSHA256"], last["Body"].read()), (sha(b"end"), b"end"))

    def test_the_crc_of_a_whole_object_is_checked(self):
        def crc(body):
            return base64.b64encode(zlib.crc32(body).to_bytes(4, "big")).decode()

        first = os.urandom(5 * MIB)
        upload, parts = self.begin("whole", first, b"end")
        complete = {**upload, "MultipartUpload": {"Parts": parts}}
        self.assert_fails("BadDigest", one.complete_multipart_upload, ChecksumCRC32=crc(b"end" + first), **complete)
        one.complete_multipart_upload(Bucket=BUCKET, ChecksumCRC32=crc(first + b"end"), **complete)

        head = other.head_object(Bucket=BUCKET, Key="whole", ChecksumMode="ENABLED")
        self.assertEqual(head["ChecksumCRC32"], crc(first + b"end"))

    def test_unfinished_uploads_can_be_listed_and_aborted(self):
        uploads = [self.begin("open/%d" % n, b"a", b"bb", b"ccc")[0] for n in range(3)]

        def listed():
            pages = other.get_paginator("list_multipart_uploads").paginate(Bucket=BUCKET, Prefix="open/", MaxUploads=2)
            return [entry["UploadId"] for page in pages for entry in page.get("Uploads", [])]

        self.assertCountEqual(listed(), [upload["UploadId"] for upload in uploads])
        pages = other.get_paginator("list_parts").paginate(Bucket=BUCKET, MaxParts=2, **uploads[0])
        self.assertEqual([part["Size"] for page in pages for part in page["Parts"]], [1, 2, 3])
        for upload in uploads:
            one.abort_multipart_upload(Bucket=BUCKET, **upload)
        self.assertEqual(listed(), [])
        self.assert_fails("NoSuchUpload", one.upload_part, PartNumber=4, **uploads[0])


class SelfCopyInParts(Case):
    def begin(self, key, last=9, **metadata):
        """Copies an object of ten bytes onto itself, and returns what completes that."""
        name = {"Bucket": BUCKET, "Key": key}
        one.put_object(**name, Body=b"0123456789", ContentType="a/b", Metadata={"by": "me"})
        upload = {**name, "UploadId": one.create_multipart_upload(**name, **metadata)["UploadId"]}
        part = one.upload_part_copy(**upload, PartNumber=1, CopySource=name, CopySourceRange=f"bytes=0-{last}")
        self.addCleanup(one.delete_object, **name)
        self.addCleanup(self.abort, upload)
        parts = {"Parts": [{"PartNumber": 1, "ETag": part["CopyPartResult"]["ETag"]}]}
        return lambda node=other: node.complete_multipart_upload(**upload, MultipartUpload=parts)

    def abort(self, upload):
        with contextlib.suppress(ClientError):
            one.abort_multipart_upload(**upload)

    def test_it_must_change_something(self):
        for same in {}, {"ContentType": "a/b"}, {"ContentType": "a/b", "Metadata": {"by": "me"}}:
            with self.assertRaisesRegex(ClientError, "needs new metadata"):
                self.begin("self/a.mp4", **same)()

        for changed in {"ContentType": "video/mp4"}, {"Metadata": {"by": "you"}}, {"last": 4}:
            complete = self.begin("self/a.mp4", **changed)
            self.assertEqual(complete()["ETag"], complete()["ETag"])
        self.assertEqual(read("self/a.mp4"), b"01234")

    def test_it_undoes_neither_a_put_nor_a_delete(self):
        complete = self.begin("self/b", ContentType="c/d")
        one.put_object(Bucket=BUCKET, Key="self/b", Body=b"newer")
        with self.assertRaisesRegex(ClientError, "PreconditionFailed"):
            complete()
        self.assertEqual(read("self/b"), b"newer")

        one.delete_object(Bucket=BUCKET, Key="self/b")
        with self.assertRaisesRegex(ClientError, "NoSuchKey"):
            complete()

    def test_the_current_version_is_restored_by_its_id(self):
        name = {"Bucket": "restored-in-parts", "Key": "a"}
        one.create_bucket(Bucket=name["Bucket"])
        one.put_bucket_versioning(Bucket=name["Bucket"], VersioningConfiguration={"Status": "Enabled"})
        content = os.urandom(9 * MIB)
        first = one.put_object(**name, Body=content)["VersionId"]

        one.copy({**name, "VersionId": first}, **name)
        restored = one.get_object(**name)
        self.assertTrue(restored["ETag"].endswith('-2"'))
        self.assertNotEqual(restored["VersionId"], first)
        self.assertEqual(restored["Body"].read(), content)
        self.assertEqual(one.get_object(**name, VersionId=first)["Body"].read(), content)

    def test_a_completion_has_the_objects_url(self):
        location = self.begin("self/é +1", ContentType="c/d")()["Location"]
        self.assertEqual(location, os.environ["COMPUTE_NODE"] + "/boto/self/%C3%A9%20%2B1")
        self.assertEqual(read("self/é +1"), b"0123456789")


class KeysThatXmlCannotHold(Case):
    KEYS = ["odd/a\x01b", "odd/a\uffffb"]

    def test_they_are_listed_and_their_errors_are_understood(self):
        for key in self.KEYS:
            self.assert_fails("NoSuchKey", one.get_object, Key=key)
            one.put_object(Bucket=BUCKET, Key=key)
        for listing in other.list_objects, other.list_objects_v2:
            self.assertEqual([entry["Key"] for entry in listing(Bucket=BUCKET, Prefix="odd/")["Contents"]], self.KEYS)

        # Such a request is not XML. As in S3, it is refused whole.
        self.assert_fails("MalformedXML", one.delete_objects, Delete={"Objects": [{"Key": key} for key in self.KEYS]})
        for key in self.KEYS:
            self.assertEqual(read(key), b"")
            one.delete_object(Bucket=BUCKET, Key=key)

    def test_they_are_uploaded_in_parts(self):
        for key in self.KEYS:
            upload = {"Bucket": BUCKET, "Key": "parts of " + key}
            upload["UploadId"] = one.create_multipart_upload(**upload)["UploadId"]
            etag = one.upload_part(PartNumber=1, Body=b"part", **upload)["ETag"]
            self.assertEqual(len(one.list_parts(**upload)["Parts"]), 1)
            listed = one.list_multipart_uploads(Bucket=BUCKET, Prefix=upload["Key"], EncodingType="url")["Uploads"]
            self.assertEqual([urllib.parse.unquote(entry["Key"]) for entry in listed], [upload["Key"]])

            one.complete_multipart_upload(MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]}, **upload)
            self.assertEqual(read(upload["Key"]), b"part")


class Signatures(Case):
    def test_a_presigned_url_allows_one_thing_for_a_while(self):
        # Left to itself, boto3 presigns with version 2.
        for signer in other, client("COMPUTE_NODE", signature_version="s3v4"):
            target = {"Bucket": BUCKET, "Key": "shared é+"}
            put = signer.generate_presigned_url("put_object", {**target, "ContentType": "text/plain"})
            get = signer.generate_presigned_url("get_object", {**target, "ResponseContentType": "text/csv"})
            typed = {"Content-Type": "text/plain"}

            self.assertEqual(fetch(put, "PUT", b"hello", typed)[0], 200)
            self.assertEqual(fetch(get), (200, b"hello"))
            self.assertEqual(urllib.request.urlopen(get).headers["Content-Type"], "text/csv")
            self.assertEqual(fetch(get, "DELETE")[0], 403)
            self.assertEqual(fetch(get.replace("shared", "secret"))[0], 403)
            self.assertEqual(fetch(get + "&tagging")[0], 403)
            self.assertEqual(fetch(put, "PUT", b"", {**typed, "x-amz-copy-source": "boto/secret"})[0], 403)
        self.assertEqual(fetch(other.generate_presigned_url("get_object", target, ExpiresIn=-5))[0], 403)

    def test_a_presigned_url_lives_no_longer_than_the_cluster_allows(self):
        target = {"Bucket": BUCKET, "Key": "brief"}
        one.put_object(**target)
        for signer in other, client("COMPUTE_NODE", signature_version="s3v4"):
            self.assertEqual(fetch(signer.generate_presigned_url("get_object", target, ExpiresIn=DAY))[0], 200)
            self.assertEqual(fetch(signer.generate_presigned_url("get_object", target, ExpiresIn=DAY + 600))[0], 403)

    def test_version_2_pages_through_parts(self):
        upload = {"Bucket": BUCKET, "Key": "paged"}
        upload["UploadId"] = one.create_multipart_upload(**upload)["UploadId"]
        self.addCleanup(one.abort_multipart_upload, **upload)
        for number in 1, 2, 3:
            one.upload_part(**upload, PartNumber=number, Body=b"x")
        status, page = fetch(one.generate_presigned_url("list_parts", {**upload, "MaxParts": 1, "PartNumberMarker": 1}))
        self.assertEqual((status, page.count(b"<Part>")), (200, 1))
        self.assertIn(b"<PartNumber>2<", page)

    def test_version_2_signs_an_empty_value(self):
        target = {"Bucket": BUCKET, "Key": "untyped"}
        one.put_object(**target, Body=b"123")
        url = one.generate_presigned_url("get_object", {**target, "ResponseContentType": ""})
        self.assertEqual(fetch(url), (200, b"123"))
        self.assertEqual(fetch(url.replace("content-type=", "content-type=a"))[0], 403)
        self.assertEqual(fetch(one.generate_presigned_url("get_object", target) + "&response-content-type=")[0], 403)

    def test_version_2_signs_the_bucket_in_the_host_and_the_headers_in_the_query(self):
        node = urllib.parse.urlsplit(os.environ["COMPUTE_NODE"])
        config = Config(signature_version="s3", s3={"addressing_style": "virtual"})
        signer = boto3.client("s3", endpoint_url=f"http://s3.localhost:{node.port}", config=config)
        put = signer.generate_presigned_url("put_object", {"Bucket": BUCKET, "Key": "v2", "Metadata": {"by": "me"}})
        self.assertIn(f"//{BUCKET}.s3.localhost", put)

        resolve, untyped = socket.getaddrinfo, {"Content-Type": ""}
        with mock.patch("socket.getaddrinfo", lambda _, *rest: resolve(node.hostname, *rest)):
            self.assertEqual(fetch(put, "PUT", b"hello", untyped)[0], 200)
            self.assertEqual(fetch(put.replace(f"//{BUCKET}.", "//ready."), "PUT", b"", untyped)[0], 403)
            self.assertEqual(fetch(put.replace("by=me", "by=you"), "PUT", b"", untyped)[0], 403)
            self.assertEqual(fetch(put + "&x-amz-copy-source=boto/secret", "PUT", b"", untyped)[0], 403)
            self.assertEqual(fetch(put, "PUT", b"", {**untyped, "If-Match": '"a guess"'})[0], 403)
        self.assertEqual(one.head_object(Bucket=BUCKET, Key="v2")["Metadata"], {"by": "me"})

    def test_a_generic_signer_makes_a_key_that_signs_within_its_grants(self):
        request = AWSRequest("POST", os.environ["COMPUTE_NODE"] + "/v1/keys", data=b'{"write": ["boto/inbox/"]}')
        SigV4Auth(boto3.Session().get_credentials(), "driftwood", "anywhere").add_auth(request)
        self.assertEqual(fetch(request.url, "POST", b'{"write": ["*"]}', dict(request.headers))[0], 403)
        key = json.loads(fetch(request.url, "POST", request.data, dict(request.headers))[1])

        session = boto3.Session(key["access_key"], key["secret_key"])
        uploader = session.client("s3", endpoint_url=os.environ["STORAGE_NODE"])
        uploader.upload_fileobj(io.BytesIO(bytes(9 * MIB)), BUCKET, "inbox/clip")
        self.assert_fails("AccessDenied", uploader.get_object, Key="inbox/clip")
        self.assert_fails("AccessDenied", uploader.put_object, Key="elsewhere")


def post(form, content, after=(), end=b"--edge--\r\n", **changes):
    """Sends an upload form as a browser would, and returns the status and the body."""
    parts = [(name, value.encode()) for name, value in {**form["fields"], **changes}.items()]
    parts += [('file"; filename="cat.jpg', content), *after]
    body = b"".join(b'--edge\r\nContent-Disposition: form-data; name="%s"\r\n\r\n%s\r\n' % (name.encode(), value)
                    for name, value in parts)
    return fetch(form["url"], "POST", body + end, {"Content-Type": "multipart/form-data; boundary=edge"})


class Forms(Case):
    def test_both_signature_versions_upload_with_their_metadata(self):
        for version in "s3", "s3v4":
            fields = {"Content-Type": "image/jpeg", "x-amz-meta-by": "me", "acl": "private", "success_action_status": "201"}
            form = client("COMPUTE_NODE", signature_version=version).generate_presigned_post(
                BUCKET, version + "/${filename}", dict(fields), [{name: value} for name, value in fields.items()])
            content = os.urandom(MIB) + b"\r\n--edg\r\n-"
            status, reply = post(form, content)
            self.assertEqual(status, 201, reply)
            stored = one.get_object(Bucket=BUCKET, Key=version + "/cat.jpg")
            self.assertEqual((stored["ContentType"], stored["Metadata"]), ("image/jpeg", {"by": "me"}))
            self.assertEqual(stored["Body"].read(), content)
            self.assertIn(stored["ETag"].encode(), reply)

    def test_whatever_the_policy_does_not_allow_stores_nothing(self):
        def form(*conditions, **options):
            return other.generate_presigned_post(
                BUCKET, "refused/${filename}", Conditions=[["content-length-range", 2, 4], *conditions], **options)

        typed = form(["starts-with", "$Content-Type", "image/"])
        one.create_bucket(Bucket="boto-other")
        for code, (_, reply) in [
            ("EntityTooLarge", post(form(), b"12345")),
            ("EntityTooSmall", post(form(), b"1")),
            ("AccessDenied", post(form(), b"123", key="elsewhere")),
            ("AccessDenied", post(form(), b"123", **{"Content-Type": "text/html"})),
            ("AccessDenied", post(typed, b"123", **{"Content-Type": "image/png,text/html"})),
            ("AccessDenied", post(form(ExpiresIn=-5), b"123")),
            ("AccessDenied", post(form(ExpiresIn=2 * DAY), b"123")),
            ("AccessDenied", post({**form(), "url": form()["url"].replace(BUCKET, "boto-other")}, b"123")),
            ("AccessDenied", post({**form(), "fields": {"key": "refused/unsigned"}}, b"123")),
            ("SignatureDoesNotMatch", post(form(), b"123", policy=typed["fields"]["policy"])),
            ("NotImplemented", post(form({"acl": "public-read"}), b"123", acl="public-read")),
            ("BadDigest", post(form(["starts-with", "$Content-MD5", ""]), b"123", **{"Content-MD5": "A" * 22 + "=="})),
            ("InvalidPolicyDocument", post(form(["ends-with", "$key", ".jpg"]), b"123")),
            ("InvalidArgument", post(form(), b"123", after=[("Content-Type", b"text/plain")])),
            ("MalformedPOSTRequest", post(form(), b"1", end=b"")),
            ("MaxPostPreDataLengthExceededError", post(form(), b"123", **{"x-ignore-me": "x" * 70_000})),
        ]:
            self.assertIn(f"<Code>{code}</Code>".encode(), reply)
        self.assertNotIn("Contents", one.list_objects_v2(Bucket=BUCKET, Prefix="refused/"))

    def test_a_form_does_no_more_than_its_key(self):
        _, reply = fetch(os.environ["STORAGE_NODE"] + "/v1/keys", "POST", b'{"write": ["boto/inbox/"]}',
                         {"Authorization": "Bearer " + os.environ["DRIFTWOOD_TOKEN"]})
        key = json.loads(reply)
        limited = boto3.client("s3", endpoint_url=os.environ["COMPUTE_NODE"],
                               aws_access_key_id=key["access_key"], aws_secret_access_key=key["secret_key"])
        self.assertEqual(post(limited.generate_presigned_post(BUCKET, "inbox/a"), b"")[0], 204)
        self.assertEqual(post(limited.generate_presigned_post(BUCKET, "outbox/a"), b"")[0], 403)
        self.assert_fails("AccessDenied", limited.put_bucket_policy, Policy=policy(BUCKET, "s3:GetObject", "/*"))


def policy(bucket, action, keys, **more):
    return json.dumps({"Version": "2012-10-17", "Statement": [
        {"Effect": "Allow", "Principal": {"AWS": ["*"]}, "Action": [action], "Resource": f"arn:aws:s3:::{bucket}{keys}", **more}]})


class BucketSettings(Case):
    def test_a_policy_opens_only_what_it_names_and_only_while_it_lasts(self):
        bucket = "boto-open"
        url = f"{os.environ['COMPUTE_NODE']}/{bucket}"
        one.create_bucket(Bucket=bucket)
        created = one.list_buckets()["Buckets"]
        for key in "web/a.jpg", "web/a.txt", "webs.jpg":
            one.put_object(Bucket=bucket, Key=key, Body=b"x")
        self.assertEqual(fetch(url + "/web/a.jpg")[0], 403)

        one.put_bucket_policy(Bucket=bucket, Policy=policy(bucket, "s3:GetObject", "/web/*.jpg"))
        self.assertEqual(other.get_bucket_policy(Bucket=bucket)["Policy"], policy(bucket, "s3:GetObject", "/web/*.jpg"))
        self.assertEqual(one.list_buckets()["Buckets"], created)
        self.assertEqual(fetch(url + "/web/a.jpg"), (200, b"x"))
        self.assertEqual(fetch(url + "/web/absent.jpg")[0], 404)
        self.assertEqual(fetch(url + "/web/a.jpg?response-content-type=text/html")[0], 400)
        for method, path in [("GET", "/web/a.txt"), ("GET", "/webs.jpg"), ("GET", ""), ("GET", "?policy"), ("GET", "?uploads"),
                             ("PUT", "/web/a.jpg"), ("DELETE", "/web/a.jpg"), ("POST", "/web/a.jpg?uploads"), ("POST", "?delete")]:
            self.assertEqual(fetch(url + path, method)[0], 403, (method, path))

        one.put_bucket_policy(Bucket=bucket, Policy=policy(bucket, "s3:ListBucket", ""))
        self.assertEqual((fetch(url + "/web/a.jpg")[0], fetch(url + "?list-type=2")[0]), (403, 200))
        one.delete_bucket_policy(Bucket=bucket)
        self.assertEqual(fetch(url + "?list-type=2")[0], 403)

    def test_a_policy_that_would_not_be_honoured_is_refused(self):
        for code, refused in [
            ("NotImplemented", policy(BUCKET, "s3:PutObject", "/*")),
            ("NotImplemented", policy(BUCKET, "s3:*", "/*")),
            ("NotImplemented", policy(BUCKET, "s3:GetObject", "/*", Effect="Deny")),
            ("NotImplemented", policy(BUCKET, "s3:GetObject", "/*", Principal={"AWS": "arn:aws:iam::1:root"})),
            ("NotImplemented", policy(BUCKET, "s3:GetObject", "/*", Condition={"Bool": {"aws:SecureTransport": "true"}})),
            ("MalformedPolicy", policy("another", "s3:GetObject", "/*")),
            ("MalformedPolicy", policy(BUCKET, "s3:GetObject", "")),
            ("MalformedPolicy", "{}"),
        ]:
            self.assert_fails(code, one.put_bucket_policy, Policy=refused)
        self.assert_fails("NoSuchBucketPolicy", other.get_bucket_policy)

    def test_cors_rules_come_back_as_they_were_put_and_go_with_their_bucket(self):
        bucket = "boto-cors"
        rules = [{"ID": "site", "AllowedOrigins": ["https://*.example.com"], "AllowedMethods": ["GET", "PUT"],
                  "AllowedHeaders": ["x-amz-*"], "ExposeHeaders": ["ETag"], "MaxAgeSeconds": 0},
                 {"AllowedOrigins": ["*"], "AllowedMethods": ["HEAD"]}]
        one.create_bucket(Bucket=bucket)
        one.put_bucket_cors(Bucket=bucket, CORSConfiguration={"CORSRules": rules})
        self.assertEqual(other.get_bucket_cors(Bucket=bucket)["CORSRules"], rules)
        self.assertEqual(other.head_bucket(Bucket=bucket)["ResponseMetadata"]["HTTPHeaders"]["vary"], "Origin")

        def preflight(origin, method, headers=""):
            return fetch(f"{os.environ['COMPUTE_NODE']}/{bucket}/key", "OPTIONS", headers={
                "Origin": origin, "Access-Control-Request-Method": method, "Access-Control-Request-Headers": headers})[0]

        self.assertEqual(preflight("https://www.example.com", "PUT", "X-Amz-Date, x-amz-acl"), 200)
        self.assertEqual(preflight("https://elsewhere.test", "HEAD"), 200)
        self.assertEqual(preflight("https://www.example.com", "PUT", "x-amz-date, authorization"), 403)
        self.assertEqual(preflight("https://www.example.com.evil.test", "PUT"), 403)
        self.assert_fails("InvalidRequest", one.put_bucket_cors,
                          CORSConfiguration={"CORSRules": [{"AllowedOrigins": ["*"], "AllowedMethods": ["PATCH"]}]})
        one.delete_bucket(Bucket=bucket)
        one.create_bucket(Bucket=bucket)
        self.assertEqual(preflight("https://elsewhere.test", "HEAD"), 403)


class AsClientsSendIt(Case):
    def test_an_upload_keeps_the_checksum_that_its_creation_asked_for(self):
        name = {"Bucket": BUCKET, "Key": "summed"}
        upload = one.create_multipart_upload(**name, ChecksumAlgorithm="SHA256")["UploadId"]
        part = one.upload_part(**name, UploadId=upload, PartNumber=1, Body=b"123")
        parts = {"Parts": [{"PartNumber": 1, "ETag": part["ETag"]}]}
        done = one.complete_multipart_upload(**name, UploadId=upload, MultipartUpload=parts)
        composite = base64.b64encode(hashlib.sha256(hashlib.sha256(b"123").digest()).digest()).decode() + "-1"
        self.assertEqual(done.get("ChecksumSHA256"), composite)
        again = other.complete_multipart_upload(**name, UploadId=upload, MultipartUpload=parts)
        self.assertEqual(again.get("ChecksumSHA256"), composite)
        self.assertEqual(other.head_object(**name, ChecksumMode="ENABLED").get("ChecksumSHA256"), composite)

    def test_so_does_one_that_asked_for_that_of_the_whole_object(self):
        name = {"Bucket": BUCKET, "Key": "whole"}
        wanted = {"x-amz-checksum-algorithm": "CRC32", "x-amz-checksum-type": "FULL_OBJECT"}
        upload = self.send("POST", "whole?uploads", b"", wanted).split("UploadId>")[1].removesuffix("</")
        part = {"PartNumber": 1, "ChecksumCRC32": base64.b64encode(zlib.crc32(b"123").to_bytes(4, "big")).decode()}
        part["ETag"] = one.upload_part(**name, **part, UploadId=upload, Body=b"123")["ETag"]
        one.complete_multipart_upload(**name, UploadId=upload, MultipartUpload={"Parts": [part]})
        self.assertEqual(other.head_object(**name, ChecksumMode="ENABLED")["ChecksumCRC32"], part["ChecksumCRC32"])

    def test_a_checksum_gets_its_padding(self):
        padded = base64.b64encode(hashlib.sha256(b"123").digest()).decode()
        self.send("PUT", "unpadded", b"123", {"x-amz-checksum-sha256": padded.rstrip("=")})
        kept = other.head_object(Bucket=BUCKET, Key="unpadded", ChecksumMode="ENABLED")
        self.assertEqual(kept["ChecksumSHA256"], padded)

    def test_a_parameter_that_is_passed_over_need_not_be_well_encoded(self):
        one.put_object(Bucket=BUCKET, Key="linked", Body=b"123")
        self.assertEqual(self.send("GET", "linked?utm_campaign=50%off&caf%E9", None, {}), "123")

    def test_a_proxy_may_add_its_header_to_a_signed_request(self):
        one.put_object(Bucket=BUCKET, Key="proxied", Body=b"123")
        for version in ("s3", "s3v4"):
            signer = client("STORAGE_NODE", signature_version=version)
            url = signer.generate_presigned_url("get_object", {"Bucket": BUCKET, "Key": "proxied"})
            self.assertEqual(fetch(url, headers={"X-Amz-Cf-Id": "abc=="}), (200, b"123"))

    def send(self, method, target, body, headers):
        token = {"Authorization": "Bearer " + os.environ["DRIFTWOOD_TOKEN"]}
        status, reply = fetch(f"{os.environ['STORAGE_NODE']}/{BUCKET}/{target}", method, body, token | headers)
        self.assertEqual(status, 200, reply)
        return reply.decode()


if __name__ == "__main__":
    unittest.main()
