PACKAGE := aom
include toolchain.mk

# $(call begin_with,FUNCTIONS,STATEMENT) puts a statement at the start of each of those functions.
begin_with = sed -z -i -E 's/(\n\w[A-Za-z0-9_ ]* ($(subst $() ,|,$(strip $1)))\([^{;]*\{)/\1 $2;/g' av1/*/*.[ch] aom_dsp/*/*.c

ALWAYS_TRUE := frame_is_intra_only has_no_stats_stage
ALWAYS_FALSE := has_second_ref av1_superres_scaled is_one_pass_rt_params is_stat_generation_stage \
  is_stat_consumption_stage is_stat_consumption_stage_twopass
NEVER_CALLED := av1_compute_global_motion av1_fast_corner_detect av1_first_pass av1_pick_filter_restoration \
  av1_temporal_filter av1_tpl_setup_stats

# Only the encoder, for 8 bits, and built for size, since every byte of it is compiled again when `thumbnail` is
# deployed. A picture is one keyframe, made in one pass. The edits tell the compiler so, which removes a third of the code.
$(OUT)/lib/libaom.a:
	$(call begin_with,$(ALWAYS_TRUE),return 1)
	$(call begin_with,$(ALWAYS_FALSE),return 0)
	$(call begin_with,$(NEVER_CALLED),__builtin_trap())
	CC='$(WASM_CC)' CXX='$(WASM_CC)' cmake -B wasm -G 'Unix Makefiles' \
	  -DCMAKE_SYSTEM_NAME=Generic -DCMAKE_SYSTEM_PROCESSOR=wasm32 -DCMAKE_AR="$$(which $(WASM_AR))" \
	  -DCMAKE_RANLIB=/bin/true -DCMAKE_BUILD_TYPE=None -DCMAKE_TRY_COMPILE_TARGET_TYPE=STATIC_LIBRARY \
	  -DCMAKE_C_FLAGS='$(WASM_FLAGS) -Os -DNDEBUG -w -I$(dir $(firstword $(MAKEFILE_LIST)))no_setjmp' \
	  -DAOM_TARGET_CPU=generic -DCONFIG_RUNTIME_CPU_DETECT=0 -DCONFIG_MULTITHREAD=0 -DCONFIG_OS_SUPPORT=0 \
	  -DCONFIG_AV1_DECODER=0 -DCONFIG_AV1_HIGHBITDEPTH=0 -DCONFIG_DENOISE=0 \
	  -DCONFIG_LIBYUV=0 -DCONFIG_WEBM_IO=0 \
	  -DENABLE_DOCS=0 -DENABLE_EXAMPLES=0 -DENABLE_TESTDATA=0 -DENABLE_TESTS=0 -DENABLE_TOOLS=0
	$(MAKE) -C wasm aom
	cp wasm/libaom.a $@
	cp -r aom $(OUT)/include
