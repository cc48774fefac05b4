"""boto3 against a running cluster. RealClientsTest provides the addresses and the keys."""

import hashlib
import io
import json
import os
import socket
import unittest
import urllib.error
import urllib.parse
import urllib.request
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
        self.assert_fails("NotImplemented", one.get_bucket_policy)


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

        digests = b"".join(hashlib.md5(body[at : at + 8 * MIB]).digest() for at in range(0, len(body), 8 * MIB))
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


if __name__ == "__main__":
    unittest.main()
