# Builds the shipped functions. shipped/ has each main, media/ what they share, and codecs/ a recipe for each codec.
# The target native links the same C with Debian's own codecs, as the yardstick for benchmarks.
#
#   make all      BUILD/functions/NAME.wasm, on codecs compiled from Debian's source packages
#   make sdk      BUILD/sdk/libdriftwood_picture.a, which sdk/cc links into users' functions. It is part of all
#   make scripts  BUILD/sdk/javascript.wasm, the runtime that sdk/js attaches a script to, and javascript-pictures.wasm,
#                 which also holds the picture library. They are part of all
#   make tested   BUILD/examples/sql.wasm, lua.wasm and bzip2.wasm, from Debian's sources, and BUILD/checks/. Only tests need them
#   make native   BUILD/native/NAME: the same C, on Debian's own builds of those codecs, SIMD included
#
# WITHOUT="h264 hevc aac mpeg4 prores eac3 amr", or any part of that list, leaves out the codecs of formats that carry patents.
# It is off because such sources, HEIC photos among them, then fail as bad_media. Set it if you need a licence for them and
# have none. What it saves in size was not measured (journal 89).

BUILD ?= $(abspath ../build)
FUNCTIONS := $(basename $(notdir $(wildcard shipped/*.c)))

# Other people's commands, which the tests run. They are fetched as codecs are, and compiled with the SDK.
PROGRAMS := bzip2 lua

# The functions of a family share their code: see entry/main.c.
FAMILIES := thumbnail+contact_sheet+probe transcode+preview+stream+convert
family = $(or $(strip $(foreach names,$(FAMILIES),$(if $(filter $1,$(subst +, ,$(names))),$(subst +, ,$(names))))),$1)
family_codecs = $(foreach member,$(call family,$1),$(CODECS_$(member)))

# The codecs of each function, in the order of linking. Opus comes before FFmpeg, two of whose private functions the linker
# would take for Opus's own of the same names.
READING_PICTURES := jxl tiff jpeg spng z webp gif lcms2 ffmpeg dav1d
CODECS_contact_sheet := $(READING_PICTURES)
CODECS_convert := jpeg openh264 ffmpeg dav1d
CODECS_probe := jxl tiff jpeg spng z webp gif lcms2 ffmpeg
CODECS_preview := jpeg spng z webp openh264 ffmpeg dav1d
CODECS_sample := z
CODECS_stream := jpeg openh264 ffmpeg dav1d
CODECS_thumbnail := $(READING_PICTURES) avif aom
CODECS_transcode := opusenc opus mp3lame ffmpeg

# Codecs whose headers another codec needs, further files of a recipe, and libraries that are not named after their codec.
NEEDS_avif := aom
NEEDS_ffmpeg := dav1d
NEEDS_jxl := hwy
NEEDS_spng := z
NEEDS_opusenc := opus
NEEDS_tiff := z jpeg
EXTRAS_aom := codecs/no_setjmp/setjmp.h
EXTRAS_avif := codecs/no_clock.h codecs/single_thread/pthread.h
EXTRAS_lcms2 := codecs/no_clock.h
$(foreach program,$(PROGRAMS),$(eval EXTRAS_$(program) := sdk/cc $(wildcard sdk/*.[ch] sdk/include/*)))
EXTRAS_quickjs := codecs/quickjs_unsigned.h
EXTRAS_sqlite3 := codecs/sqlite3_on_wasi.h
EXTRAS_webp := $(wildcard codecs/sse2/*)
EXTRAS_spng := $(EXTRAS_webp) codecs/png/paeth.h media/io/vectors.h
EXTRAS_z := codecs/png/inflate_fast.h media/io/vectors.h
EXTRAS_tiff := codecs/no_setjmp/setjmp.h
EXTRAS_dav1d := codecs/single_thread/pthread.h $(wildcard codecs/vector/av1_* codecs/vector/vp9_deblocking.h codecs/vector/l*) media/io/vectors.h
EXTRAS_ffmpeg := $(wildcard codecs/vector/*) media/io/vectors.h $(addprefix media/hevc/,lps_ranges.h transform.h transform_pass.h)
EXTRAS_mp3lame := $(wildcard codecs/sound/mp3_*) codecs/sound/inner_product.h
EXTRAS_openh264 := codecs/single_thread/pthread.h $(wildcard codecs/h264_encoder/* codecs/vector/h264_* codecs/vector/l*) media/io/vectors.h
EXTRAS_opus := $(wildcard codecs/sound/opus_*) codecs/sound/inner_product.h
EXTRAS_opusenc := codecs/sound/resampling.h codecs/sound/inner_product.h
LIBRARIES_ffmpeg := avformat avcodec swresample avutil
LIBRARIES_webp := webpmux webpdemux webp
libraries = $(foreach codec,$(CODECS_$1),$(addprefix -l,$(or $(LIBRARIES_$(codec)),$(codec))))

# The codecs whose headers each folder of media/ includes.
INCLUDES_clip := ffmpeg
INCLUDES_picture := $(READING_PICTURES) avif
INCLUDES_sound := ffmpeg opusenc opus mp3lame
INCLUDES_video := ffmpeg openh264

DECODER_CHECKS := $(BUILD)/checks/hevc_still $(BUILD)/checks/clip_frames

.PHONY: all sdk scripts native tested prefixes
all: sdk scripts $(FUNCTIONS:%=$(BUILD)/functions/%.wasm) $(BUILD)/chaos/probe.wasm $(BUILD)/chaos/soak.wasm $(BUILD)/chaos/workflow.wasm
sdk: $(BUILD)/sdk/libdriftwood_picture.a
scripts: $(BUILD)/sdk/javascript.wasm $(BUILD)/sdk/javascript-pictures.wasm
native: $(FUNCTIONS:%=$(BUILD)/native/%)
tested: $(BUILD)/checks/inflate.wasm $(DECODER_CHECKS) $(BUILD)/examples/sql.wasm $(PROGRAMS:%=$(BUILD)/examples/%.wasm)

# Codecs are slow to build and rarely change, so checkouts share them, each under a hash of its recipe.

CACHE ?= $(or $(XDG_CACHE_HOME),$(HOME)/.cache)/driftwood/codecs
CODECS := ffmpeg $(PROGRAMS) hwy quickjs sqlite3 $(filter-out ffmpeg,$(sort $(foreach function,$(FUNCTIONS),$(CODECS_$(function)))))
COMMON_RECIPE := codecs/build codecs/toolchain.mk codecs/plain.mk /etc/os-release
PATENTED := h264 hevc aac mpeg4 prores eac3 amr
$(if $(filter-out $(PATENTED),$(WITHOUT)),$(error WITHOUT may only name these: $(PATENTED)))
export WITHOUT
OPTIONS_ffmpeg := $(sort $(WITHOUT))
hash = $(shell { cat $(COMMON_RECIPE) $(patsubst %,codecs/%.mk,$1 $(NEEDS_$1)) $(EXTRAS_$1) && printf '$(OPTIONS_$1)'; } \
  | sha256sum | cut -c -12)
$(foreach codec,$(CODECS),$(eval PREFIX_$(codec) := $(CACHE)/$(codec)-$(call hash,$(codec))))
prefixes = $(foreach codec,$1,$(PREFIX_$(codec)))

# For the lint, which needs their headers.
prefixes:
	@echo $(call prefixes,$(CODECS))

define codec_rule
$(PREFIX_$1): | $(call prefixes,$(NEEDS_$1))
	+NEEDS='$(call prefixes,$(NEEDS_$1))' codecs/build $1 '$$@'
endef
$(foreach codec,$(CODECS),$(eval $(call codec_rule,$(codec))))

# Our own code. Without fused multiply-adds, both builds round alike.

MEDIA := $(patsubst %.c,%.o,$(wildcard media/*/*.c))
CFLAGS := -std=gnu2x -O2 -ffp-contract=off -Wall -Wextra -Werror -Imedia
CFLAGS += $(WITHOUT:%=-DWITHOUT_%)
OPTIONS := $(BUILD)/objects/without-$(subst $() ,-,$(sort $(WITHOUT)))
RULES := Makefile $(OPTIONS) $(wildcard sdk/cc sdk/*.[ch] sdk/include/* entry/page_start.c media/*/*.h codecs/* codecs/*/*)
WASM := $(BUILD)/objects/wasm
NATIVE := $(BUILD)/objects/native

.SECONDEXPANSION:
.SECONDARY: $(foreach kind,$(WASM) $(NATIVE),$(MEDIA:%=$(kind)/%) $(FUNCTIONS:%=$(kind)/shipped/%.o)) $(NATIVE)/native/host.o
.DELETE_ON_ERROR:

# This file's name holds the options, so that everything is built again when they change.
$(OPTIONS):
	mkdir -p $(@D) && rm -f $(@D)/without-* && touch $@

$(WASM)/media/%.o: media/%.c $(RULES) | $$(call prefixes,$$(INCLUDES_$$(*D)))
	mkdir -p $(@D)
	sdk/cc $(CFLAGS) $(patsubst %,-isystem %/include,$|) -c $< -o $@

$(WASM)/libmedia.a: $(MEDIA:%=$(WASM)/%)
	rm -f $@ && llvm-ar-19 rcs $@ $^

# dav1d keeps more on the stack than the SDK's usual 256 KiB.
LARGE_STACK := -Wl,-z,stack-size=1048576

# These link the C library first and entry/page_start.c last, so that few pages change before they move.
is_large = $(filter ffmpeg,$(call family_codecs,$*))

# Only a function that is named main may end without returning a value.
$(WASM)/shipped/%.o: shipped/%.c $(RULES) | $$(call prefixes,$$(CODECS_$$*))
	mkdir -p $(@D)
	sdk/cc $(CFLAGS) $(patsubst %,-isystem %/include,$|) -Dmain=$*_main -Wno-return-type -c $< -o $@

$(BUILD)/functions/%.wasm: entry/main.c $$(addprefix $(WASM)/shipped/,$$(addsuffix .o,$$(call family,$$*))) $(WASM)/libmedia.a \
    | $$(call prefixes,$$(call family_codecs,$$*))
	mkdir -p $(@D)
	echo "  wasm    $*" >&2
	sdk/cc $(CFLAGS) '-DMEMBERS=$(patsubst %,EACH(%),$(call family,$*))' -DCHOSEN=$* $(if $(is_large),-lc) \
	  $^ $(patsubst %,-L%/lib,$|) \
	  $(foreach member,$(call family,$*),$(call libraries,$(member))) -Wl,-soname=$(firstword $(call family,$*)) \
	  $(if $(filter dav1d,$(call family_codecs,$*)),$(LARGE_STACK)) \
	  $(if $(is_large),entry/page_start.c) -o $@
	$(if $|,cat $(patsubst %,%/copyright,$|) >$(@D)/$*.copyright)

# The picture library of the SDK is one archive, which holds its codecs too.
$(BUILD)/sdk/libdriftwood_picture.a: $(filter $(addprefix $(WASM)/media/,coding/% hevc/% io/% picture/%),$(MEDIA:%=$(WASM)/%)) \
    | $(call prefixes,$(CODECS_thumbnail))
	mkdir -p $(@D)
	rm -f $@ && llvm-ar-19 qcsL $@ $^ $(patsubst %,%/lib/*.a,$|)
	cat $(patsubst %,%/copyright,$|) >$(@:.a=.copyright)

# A script's calls nest on the stack. This much is room for several thousand of them.
SCRIPT_STACK_BYTES := 2097152
SCRIPT_FLAGS = $(CFLAGS) -DSTACK_BYTES=$(SCRIPT_STACK_BYTES) -Wl,-z,stack-size=$(SCRIPT_STACK_BYTES) \
  -isystem $(PREFIX_quickjs)/include -L$(PREFIX_quickjs)/lib -lquickjs
SCRIPT_SOURCES := $(addprefix javascript/,runtime.c natives.c objects.c outside.c)

$(BUILD)/sdk/javascript.wasm: $(SCRIPT_SOURCES) javascript/natives.h $(RULES) | $(PREFIX_quickjs)
	mkdir -p $(@D)
	sdk/cc $(filter %.c,$(filter javascript/%,$^)) $(SCRIPT_FLAGS) -o $@
	cp $(PREFIX_quickjs)/copyright $(@:.wasm=.copyright)

$(BUILD)/sdk/javascript-pictures.wasm: $(wildcard javascript/*) $(BUILD)/sdk/libdriftwood_picture.a | $(PREFIX_quickjs)
	sdk/cc $(filter %.c,$^) -DWITH_PICTURES -isystem /usr/include/stb -L$(@D) -ldriftwood_picture $(SCRIPT_FLAGS) -o $@
	cp /usr/share/fonts/truetype/dejavu/DejaVuSans-Bold.ttf $(@:.wasm=.ttf)
	cat $(PREFIX_quickjs)/copyright $(@D)/libdriftwood_picture.copyright $(wildcard /usr/share/doc/libstb-dev/copyright \
	  /usr/share/doc/fonts-dejavu-core/copyright) >$(@:.wasm=.copyright)

# What the history checker and the benchmarks deploy.
$(BUILD)/chaos/probe.wasm $(BUILD)/chaos/soak.wasm $(BUILD)/chaos/workflow.wasm: $(BUILD)/%.wasm: %.c $(RULES)
	mkdir -p $(@D)
	sdk/cc $(CFLAGS) $< -o $@

$(BUILD)/examples/sql.wasm: examples/sql.c $(RULES) | $(PREFIX_sqlite3)
	mkdir -p $(@D)
	sdk/cc $(CFLAGS) -isystem $|/include $< -L$|/lib -lsqlite3 -o $@

$(PROGRAMS:%=$(BUILD)/examples/%.wasm): $(BUILD)/examples/%.wasm: $(RULES) | $$(PREFIX_$$*)
	mkdir -p $(@D)
	cp $|/$*.wasm $@

# Kernels are written for WebAssembly SIMD, and get the instructions that the native engine has for it.
NATIVE_VECTORS := native/wasm_simd128.h ../wasm/src/main/resources/dev/driftwood/wasm/engine/aot/vectors.h
NATIVE_PROCESSOR := $(if $(shell grep -m1 -ow avx2 /proc/cpuinfo),-march=x86-64-v3)

$(NATIVE)/%.o: %.c $(RULES) $(NATIVE_VECTORS)
	mkdir -p $(@D)
	clang-19 $(CFLAGS) -O3 $(NATIVE_PROCESSOR) -Inative -Isdk -isystem /usr/include/opus -c $< -o $@

$(NATIVE)/libmedia.a: $(MEDIA:%=$(NATIVE)/%)
	rm -f $@ && llvm-ar-19 rcs $@ $^

$(BUILD)/native/%: $(NATIVE)/shipped/%.o $(NATIVE)/native/host.o $(NATIVE)/libmedia.a
	mkdir -p $(@D)
	echo "  native  $*" >&2
	clang-19 -Wl,--wrap=main $^ $(call libraries,$*) -lm -o $@

SANITIZED := $(BUILD)/objects/sanitized
SANITIZED_CC = clang-19 $(CFLAGS) $(NATIVE_PROCESSOR) -Inative -Isdk -g -fsanitize=address,undefined -fno-sanitize-recover=all

$(SANITIZED)/%.o: %.c $(RULES) $(NATIVE_VECTORS) checks/mutation.h
	mkdir -p $(@D)
	$(SANITIZED_CC) -c $< -o $@

$(DECODER_CHECKS): $(BUILD)/%: $(SANITIZED)/%.o \
    $(addprefix $(SANITIZED)/,$(filter media/coding/% media/h264/% media/hevc% media/io/memory.o,$(MEDIA)))
	mkdir -p $(@D)
	$(SANITIZED_CC) $^ $(LIBRARIES_ffmpeg:%=-l%) -o $@

$(BUILD)/checks/inflate.wasm: checks/inflate.c $(RULES) | $(PREFIX_z)
	mkdir -p $(@D)
	sdk/cc $(CFLAGS) -isystem $|/include $< -L$|/lib -lz -o $@
