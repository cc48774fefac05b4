# 1983. imgproxy's URLs

> Decision, [clients](areas/clients.md). imgproxy's URLs.

## The problem

A site that leaves imgproxy has signed URLs in its pages, mails and databases.

## Choices

The gateway translates a URL to arguments of `thumbnail`. It cannot work out the geometry itself, because that needs the source's size. A function of
its own was not built, since it would repeat the planning of `thumbnail`. So that gained what was missing: `region`, `offset`, `enlarge`, `extend` and three fits.

We had taken `rs:fill` for our `cover`. imgproxy's source shows that it differs for a small picture: 600 x 400 in a box of 500 x 500 becomes 500 x 400.
`fill-down` is our `cover`, and `fill` became `clip`. It also lowers `dpr` before it gives up the box's shape, and we now do that everywhere.

Options are a table of the values that each sets by position, so `rs`, `s` and `w` override one another without code for any of them.
A name that is not in the table is refused.

Unsigned URLs, which imgproxy serves when it has no key, would let anybody read any picture, so they never work.

## The check

`PictureUrlsTest` has imgproxy's library for Node make 30 URLs. All have the expected size, and score over 35 dB against libvips. imgproxy itself was not run.
