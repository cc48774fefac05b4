# Pictures, clips and sound

Most of a call's time is in a codec. The sandbox cost a thumbnail [little, and a decoder that skips detail gained far more](../39-a-thumbnail-skips-what-it-does-not-need.md). That became the rule: [keep only the wanted frequencies of a JPEG](../86-a-jpeg-is-decoded-at-any-number-of-eighths.md), [read it in six lanes](../1680-a-jpeg-is-read-in-six-lanes.md),
and [decode a HEIC's tiles ourselves](../1641-our-own-decoder-for-heic-tiles.md), [without the loop filters where they cannot be seen](../1642-halved-heics-skip-the-loop-filters.md).

For clips, correctness came first: [the frame is chosen from the packets before any is decoded](../89-a-preview-reads-before-it-decodes.md). [Plain loops](../90-loops-that-stand-in-for-assembly.md) and then [vector kernels](../1644-vector-kernels-for-ffmpeg.md) brought FFmpeg's C near its assembly.
But our generated files were kinder than real ones, as [real photos](../3501-what-real-photos-cost.md) and [a mix of real-shaped files](../3740-a-mix-of-real-shaped-files.md) showed. That led to [our own decoders for phones' clips](../3741-our-own-decoders-for-phones-clips.md), which [were tested from outside](../3840-an-outside-test-of-the-clip-decoders.md).

Two ideas avoid work altogether: [a photo is decoded once](../1903-a-photo-is-decoded-once.md) for many sizes, and [HLS is made when it is first watched](../1964-hls-just-in-time.md). Most of the bugs below are files that real devices write and that we had never seen.

## Decisions

- [12](../12-a-progressive-jpeg-keeps-only-its-averages.md) A large progressive JPEG keeps only its averages. How does a huge progressive JPEG fit in memory? Only each block's average is kept.
- [39](../39-a-thumbnail-skips-what-it-does-not-need.md) A thumbnail skips what it does not need. What does the sandbox cost a thumbnail? Little. A decoder that skips detail gained far more.
- [84](../84-colours-are-converted-once-the-picture-is-small.md) Colours are converted once the picture is small. What happens to a colour profile? The picture is converted to sRGB once it is small.
- [85](../85-one-parser-reads-heic-and-avif-by-tiles.md) One parser reads HEIC and AVIF, a row of tiles at a time. How is a phone's HEIC read, and what do all these formats cost? Tile by tile, with a parser of our own. The module is five times as large.
- [86](../86-a-jpeg-is-decoded-at-any-number-of-eighths.md) A JPEG is decoded at any number of eighths. How is a JPEG fast at every size, without SIMD? Only the wanted frequencies are kept, laid out so that plain loops transform them.
- [89](../89-a-preview-reads-before-it-decodes.md) A preview reads before it decodes. How is a preview always the frame that was asked for? It chooses from the packets before it decodes any. Real files found five more faults.
- [90](../90-loops-that-stand-in-for-assembly.md) Loops that stand in for assembly. Can scalar C keep up with FFmpeg's assembly? Nearly, for H.264 and HEVC, with 440 lines of loops that vectorise. Not for VP9 and AV1. Superseded by [1644](../1644-vector-kernels-for-ffmpeg.md).
- [1581](../1581-the-matrix-of-a-clip-that-names-none.md) Which matrix does a clip get that names none?
- [1640](../1640-pictures-that-stream-get-the-limit-of-jpeg.md) Pictures that stream get the limit of JPEG
- [1641](../1641-our-own-decoder-for-heic-tiles.md) Our own decoder for HEIC tiles
- [1642](../1642-halved-heics-skip-the-loop-filters.md) A halved HEIC of a camera's quality skips the loop filters
- [1643](../1643-a-heic-is-cropped-by-tiles-and-does-not-fork.md) A HEIC is cropped by tiles, and does not fork
- [1644](../1644-vector-kernels-for-ffmpeg.md) Vector kernels for FFmpeg's H.264, HEVC and VP9
- [1662](../1662-kernels-for-sound.md) Kernels for sound, and NaNs in loops
- [1680](../1680-a-jpeg-is-read-in-six-lanes.md) 1680. A JPEG is read in six lanes. A JPEG is read in six lanes.
- [1681](../1681-vector-kernels-for-pictures.md) 1681. Vector kernels for pictures. Vector kernels for pictures.
- [1903](../1903-a-photo-is-decoded-once.md) A photo is decoded once
- [1960](../1960-the-clips-of-camcorders-and-cameras.md) The clips of camcorders, cameras and editors
- [1961](../1961-functions-that-share-their-code.md) Functions that share their code
- [1962](../1962-encoding-h264.md) Encoding H.264
- [1963](../1963-vector-kernels-for-openh264.md) Vector kernels for OpenH264
- [1964](../1964-hls-just-in-time.md) HLS just in time
- [1965](../1965-vector-kernels-for-av1.md) Vector kernels for AV1, and fuzzing all the clips' kernels
- [1980](../1980-rare-picture-formats.md) 1980. Rare picture formats. Rare picture formats.
- [1981](../1981-edits-follow-the-resizer.md) 1981. Edits follow the resizer. Edits follow the resizer.
- [1984](../1984-auto-still-prefers-webp.md) 1984. `format=auto` still prefers WebP. `format=auto` still prefers WebP.
- [1985](../1985-png-and-webp-reach-their-peers.md) 1985. PNG and WebP reach their peers. PNG and WebP reach their peers.
- [2063](../2063-vector-kernels-for-lame.md) Vector kernels for LAME
- [2080](../2080-lanes-take-their-steps-in-turn.md) 2080. A JPEG's lanes take their steps in turn. A JPEG's lanes take their steps in turn.
- [2081](../2081-text-gets-no-intermediate.md) 2081. Text gets no intermediate. Text gets no intermediate.
- [3501](../3501-what-real-photos-cost.md) What real photos cost
- [3602](../3602-sound-apertures-and-posters.md) The rate of sound, clean apertures and dark posters
- [3740](../3740-a-mix-of-real-shaped-files.md) A mix of real-shaped files
- [3741](../3741-our-own-decoders-for-phones-clips.md) Our own decoders for phones' clips
- [3742](../3742-more-kernels-for-opus.md) More kernels for Opus, which is still behind its peer
- [3840](../3840-an-outside-test-of-the-clip-decoders.md) An outside test of the clip decoders
- [3991](../3991-the-resizers-weights-are-bytes.md) The resizer's weights are bytes
- [3992](../3992-a-heics-bins-stay-one-at-a-time.md) A HEIC's bins stay one at a time
- [3999](../3999-real-files-where-it-stands.md) Real files: what is met, and what stands in the way
- [4080](../4080-convert-is-a-root-that-only-cleans-up.md) `convert` keeps its parts in objects, under a root that only cleans up
- [6500](../6500-a-heic-in-fewer-instructions.md) A HEIC in fewer instructions
- [6501](../6501-h264s-residuals-in-fewer-instructions.md) H.264's residuals in fewer instructions
- [6600](../6600-a-jpegs-lanes-keep-values-in-groups.md) A JPEG's lanes keep their values in groups
- [6601](../6601-the-jpeg-writer-transforms-in-sixteen-bits.md) The JPEG writer transforms in 16 bits
- [6603](../6603-mp3-quantizes-every-line.md) MP3 quantizes every line, and Opus's filters take four samples at once

## Bugs

- [265](../265-a-jpeg-whose-tail-is-zeros.md) A JPEG whose tail is zeros got an invented lower part
- [266](../266-harmless-damage-in-a-rare-jpeg.md) Harmless damage was refused in CMYK, RGB and arithmetic JPEGs
- [267](../267-a-cropped-webp-lost-its-picture.md) A cropped WebP lost its picture, and a narrow one turned green
- [268](../268-an-edit-list-gave-a-later-frame.md) With an edit list, a preview gave a later frame
- [269](../269-valid-clips-were-called-corrupt.md) Open groups of H.264, and clips that were trimmed into Matroska, were called corrupt
- [270](../270-tiffs-lost-their-transparency.md) TIFFs lost their transparency, or were refused for their depth
- [271](../271-a-garbled-tiff-passed-its-checksum.md) A garbled TIFF succeeded although its checksum was wrong
- [272](../272-deep-pictures-lost-their-shadows.md) Deep pictures were cut to 8 bits before their curve was applied
- [273](../273-adobe-rgb-in-exif-was-taken-for-srgb.md) Adobe RGB that only EXIF names was taken for sRGB
- [274](../274-valid-recordings-were-called-corrupt.md) Trimmed, tagged and very short recordings were called corrupt
- [275](../275-an-ogg-excerpt-was-misplaced-or-cut-short.md) An excerpt of Ogg FLAC started early, and a cut-off Ogg succeeded
- [276](../276-a-failed-thumbnail-had-written.md) A failed thumbnail had replaced an output
- [355](../355-sound-was-joined-across-a-hole.md) Sound was joined across a hole, and cut frames passed for an ending
- [357](../357-deep-pictures-with-tables-lost-their-shadows.md) Deep pictures whose profile is a look-up table lost their shadows
- [460](../460-long-filler-got-jpegs-refused.md) Long filler that is not zeros got some JPEGs refused
- [461](../461-garbled-jpegs-passed-for-ones-with-filler.md) Garbled JPEGs passed for ones with a little filler
- [462](../462-joined-mp3s-were-refused.md) Two joined MP3s were refused
- [463](../463-an-mp3-passed-with-a-tail-of-zeros.md) An MP3 passed with a short tail of zeros
- [464](../464-edited-sound-was-cut-at-whole-packets.md) The sound of an MP4 with several edits was misplaced
- [465](../465-one-edit-left-no-frame-to-show.md) A clip with one edit had "no frame to show"
- [466](../466-two-small-differences-from-ffmpeg.md) Opus in WebM ended late, and `probe` called mono MP3 in an MP4 stereo
- [532](../532-frames-within-a-tag-were-played.md) Frames within a tag were played
- [650](../650-a-cut-wav-of-three-gibibytes-passed.md) A WAV of 2 to 4 GiB that was cut short passed (mostly mended)
- [651](../651-an-mp4-passed-with-a-hole-of-zeros.md) Vorbis or Opus in an MP4 passed with a hole of zeros (mostly mended)
- [657](../657-slow-changes-froze-in-an-animated-webp.md) What changed slowly was frozen in an animated WebP
- [663](../663-recordings-that-were-joined-were-misread.md) Recordings that were joined gave a wrong excerpt (partly mended)
- [720](../720-too-long-a-key-was-a-trap.md) Too long a key was a trap
- [721](../721-a-limit-on-output-failed-a-call-that-had-written.md) A limit on output failed a call that had written
- [722](../722-a-webp-or-avif-whose-tail-is-zeros.md) A WebP or AVIF whose tail is zeros got an invented part
- [723](../723-a-pngs-last-checksum-was-not-read.md) A PNG's last checksum was not read
- [724](../724-a-png-with-much-text-was-called-corrupt.md) A PNG with much text was called corrupt
- [725](../725-a-webp-with-long-exif-was-not-turned.md) A WebP with long EXIF was not turned upright
- [726](../726-a-gif-that-was-cut-before-a-frame.md) A GIF that was cut just before a frame gave a shorter animation
- [727](../727-transparent-heif-pictures-had-grey-edges.md) Transparent AVIF and HEIC pictures had grey edges
- [728](../728-a-fragmented-mp4-that-was-cut-short-passed.md) A fragmented MP4 that was cut short passed
- [729](../729-keyframe-gave-another-than-the-nearest.md) `keyframe` gave another than the nearest
- [730](../730-one-edit-showed-what-was-cut.md) One edit showed and played what was cut
- [731](../731-a-clip-trimmed-into-fragments-began-before-its-cut.md) A clip that was trimmed into fragments began before its cut
- [732](../732-some-wavs-that-were-cut-short-passed.md) Some WAVs that were cut short passed
- [733](../733-sound-for-unusual-speakers-was-called-corrupt.md) Sound for unusual speakers was called corrupt
- [734](../734-a-webm-with-bytes-after-it-was-called-corrupt.md) A WebM with bytes after it was called corrupt
- [920](../920-a-clip-that-ends-in-a-list-of-packets-was-refused.md) A whole clip that ends in a list of packets was called truncated
- [921](../921-one-edit-of-vorbis-began-late.md) One edit of Vorbis began late
- [922](../922-an-rf64-of-unknown-size-was-refused.md) An RF64 file of unknown size was called truncated
- [923](../923-plain-filler-got-jpegs-refused.md) A little plain filler got JPEGs refused
- [924](../924-what-looked-like-bugs-in-media.md) What looked like bugs in media, and is not
- [983](../983-an-mp4-passed-with-a-tail-of-zeros.md) Vorbis or Opus in an MP4 passed with a tail of zeros
- [1051](../1051-frames-was-not-the-webps-count.md) `frames` was not the count that the WebP had
- [1052](../1052-a-preview-outlasted-its-clip.md) A moving preview outlasted its clip
- [1053](../1053-a-pngs-gamma-was-ignored.md) A PNG's gamma was ignored
- [1071](../1071-the-largest-animations-ran-out-of-memory.md) The largest animations ran out of memory
- [1080](../1080-joined-flacs-and-chained-oggs.md) Joined FLACs gave the wrong sound, and a chained Ogg the wrong length (mended but for a rare case)
- [1111](../1111-a-seek-near-a-chains-join-gave-the-wrong-sound.md) A seek near a chained Ogg's join gave the wrong sound
- [1241](../1241-a-join-in-silence-passed-unnoticed.md) A join in long silence passed unnoticed (mended but for large files). A join in long silence passed unnoticed (mended but for large files). Its fix is superseded by [1584](../1584-a-join-is-searched-for-up-to-the-excerpt.md).
- [1242](../1242-a-pngs-code-points-were-ignored.md) A PNG's `cICP` chunk was ignored
- [1247](../1247-a-false-list-of-fragments-got-a-clip-refused.md) A whole MP4 whose sound begins late was called truncated
- [1330](../1330-chained-opus-was-decoded-with-the-first-header.md) Every Opus stream of a chain was decoded with the first one's header
- [1331](../1331-an-animation-did-not-declare-its-alpha.md) An animated WebP did not say that it is transparent
- [1580](../1580-one-tone-mapping-for-pictures-and-clips.md) Bright colours in HDR photos changed their hue
- [1582](../1582-transparency-and-animation-were-dropped.md) Transparency and animation were dropped without a word
- [1583](../1583-recorders-were-silent-or-clipped.md) A recorder's WAV came out silent, or clipped
- [1584](../1584-a-join-is-searched-for-up-to-the-excerpt.md) A join in a large FLAC or Ogg file passed unnoticed
- [1966](../1966-a-broadcast-is-searched-from-its-start.md) A broadcast is searched from its start
- [2241](../2241-rot-in-an-old-log-discarded-a-sound-state.md) Rot in entries that nobody needed discarded a sound state
- [2252](../2252-replacing-a-damaged-value-stops-its-shard.md) Replacing a value that has no sound copy stops its shard
- [2284](../2284-revive-picked-a-damaged-copy.md) `revive` picked a damaged copy, and overlooked sound ones
- [2345](../2345-auto-sent-photos-as-png.md) `format=auto` sent photos as PNG
- [2406](../2406-times-in-the-order-of-decoding.md) `preview` gave another frame of a clip that was copied from AVI
- [2407](../2407-a-crop-on-the-left.md) What a stream crops on its left was shown
- [2408](../2408-rgb-clips-had-a-path-of-their-own.md) An RGB clip's limited range was ignored
- [2409](../2409-small-mp3s-had-no-tag.md) An MP3 below 64 kbit/s was late, and too long
- [2410](../2410-alpha-of-another-size.md) A HEIC or AVIF whose alpha has another size was refused
- [2411](../2411-a-stray-byte-in-a-gif.md) A GIF was refused for a stray byte after its last frame
- [2418](../2418-margins-turned-a-jpeg-into-a-png.md) Margins turned a JPEG into a PNG at imgproxy's URLs
- [2440](../2440-wide-pixels-were-missed-without-a-frame.md) Wide pixels and crops were missed where no frame was decoded
- [2441](../2441-probe-counted-an-mp3s-delay.md) `probe` counted an MP3's delay and padding
- [2442](../2442-a-sound-track-failed-every-segment.md) A sound track failed every segment, or lost its end
- [2443](../2443-copied-stills-stalled-players.md) Copied video with long frames stalled players
- [2444](../2444-sound-jumped-between-segments.md) Sound was repeated or skipped between segments
- [2445](../2445-parts-of-media-that-were-dropped.md) Rare primaries in HDR, and other parts that were dropped
- [2446](../2446-a-keyframe-read-the-frames-after-it.md) A preview of a keyframe read the frames after it
- [2618](../2618-parts-of-media-are-honoured-or-named.md) Parts of media were dropped without a word
- [2685](../2685-frames-get-their-times-before-they-are-decoded.md) Clips with times of decoding, or with missing times, gave wrong frames
- [2686](../2686-a-stream-copied-times-of-decoding.md) `stream` copied times of decoding
- [2687](../2687-video-in-a-program-stream-was-taken-for-mp3.md) H.264 in MPEG-PS was taken for MP3
- [2688](../2688-late-sound-in-a-program-stream.md) Sound that began late in an MPEG-PS was missed
- [2689](../2689-a-program-stream-lost-its-last-frames.md) The stream of an MPEG-PS lost its last frames
- [2690](../2690-a-tiffs-fourth-band-was-taken-as-premultiplied.md) A TIFF's unspecified fourth band was taken for premultiplied alpha
- [2740](../2740-a-whole-mp4-with-a-late-track-was-refused.md) A whole fragmented MP4 was refused if a track began late
- [2923](../2923-times-of-program-streams.md) Program streams gave nearby frames, and cut ones too great a length
- [2980](../2980-frames-before-the-first-keyframe-were-dropped.md) Frames before the first keyframe were dropped
- [2981](../2981-intra-refresh-had-no-keyframe.md) A piece with intra refresh had "no keyframe"
- [2982](../2982-a-stream-of-one-frame-had-no-pixels.md) A transport stream of one frame had "no pixels"
- [2983](../2983-the-peak-of-a-jpeg-xl-was-ignored.md) The peak of an HDR JPEG XL was ignored
- [2984](../2984-aac-in-a-transport-stream-had-no-rate.md) AAC in a transport stream had no rate or channels
- [2985](../2985-the-pixels-of-an-avif-were-taken-for-square.md) The pixels of an AVIF were taken for square
- [2986](../2986-a-derived-matrix-knew-three-gamuts.md) A derived matrix knew only three gamuts
- [3062](../3062-a-short-outage-cost-a-backup-sound-objects.md) A short outage cost a backup sound objects
- [3090](../3090-an-old-libheif-drops-an-alpha-of-another-size.md) A HEIC's alpha of another size seemed wrong (no bug)
- [3092](../3092-the-first-whole-frames-of-intra-refresh.md) The first whole frames of intra refresh were wrong or refused
- [3094](../3094-the-ends-of-mpeg-streams.md) The ends of MPEG streams were mistimed
- [3095](../3095-matroska-made-up-times-of-leading-frames.md) Frames from before a Matroska piece's start got the times of others
- [3096](../3096-split-sound-began-with-a-stump.md) The sound of a split program stream was called corrupt
- [3098](../3098-another-programs-clock-lengthened-a-clip.md) Another program's clock lengthened a transport stream
- [3280](../3280-variants-differed-in-time.md) The variants of a stream differed in time
- [3281](../3281-copied-segments-did-not-play-alone.md) Copied segments did not play alone, or not as their source
- [3282](../3282-bandwidth-was-guessed.md) `BANDWIDTH` was guessed
- [3283](../3283-an-early-pause-counted-twice.md) An early pause counted twice in a program stream's length
- [3500](../3500-derived-heif-pictures-were-refused.md) Derived HEIF pictures were refused
- [3590](../3590-the-allocator-lay-across-two-pages.md) The allocator lay across two pages
- [3990](../3990-previews-ignored-the-clean-aperture.md) Previews ignored the clean aperture
- [3993](../3993-photos-were-taken-for-text.md) Photos were taken for text
- [5111](../5111-convert-overwrote-a-newer-clip.md) `convert` overwrote a newer clip's output
- [5135](../5135-convert-ran-out-of-memory-within-its-limit.md) `convert` ran out of memory within its limit
- [5600](../5600-imgproxys-padding-and-slashes.md) imgproxy's empty paddings and doubled slashes
- [5601](../5601-a-still-screen-showed-an-earlier-frame.md) A still screen showed an earlier frame
- [5602](../5602-a-clips-end-was-cut-off.md) A clip's end was cut off
- [5603](../5603-parameter-sets-were-forgotten.md) Parameter sets that were given once were forgotten
- [5604](../5604-a-turned-phone-was-squeezed.md) A clip that changed its shape was squeezed
- [5605](../5605-video-had-the-colours-of-its-first-frame.md) Video was converted by the colours of its first frame
- [5606](../5606-noticed-damage-was-painted-over.md) Damage that our decoder had noticed was painted over
- [5607](../5607-a-cropped-clip-was-squeezed.md) A clip that its container crops was squeezed
- [5608](../5608-an-excerpt-of-late-sound-was-shifted.md) An excerpt of late sound was shifted
- [5609](../5609-a-broadcast-that-widened-was-refused.md) A broadcast that widened was refused
- [5610](../5610-a-png-came-from-the-lossy-intermediate.md) A PNG came from the lossy intermediate
- [5611](../5611-extend-took-no-focus.md) `extend` took no focus
- [6004](../6004-a-last-change-was-cut-off.md) A screen recording's last change was cut off
- [6804](../6804-probe-believed-a-guessed-length.md) `probe` believed a guessed length
- [6805](../6805-mpeg-4-could-not-change-its-size.md) MPEG-4 could not change its size
- [6806](../6806-convert-carries-its-decoder.md) `convert` carries its decoder
- [6807](../6807-parts-tell-each-other-of-parameter-sets.md) Parts tell each other of parameter sets
