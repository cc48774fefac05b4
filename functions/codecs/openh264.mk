PACKAGE := openh264
include toolchain.mk

RECIPES := $(dir $(firstword $(MAKEFILE_LIST)))
THREADS := $(wildcard codec/common/src/Wels*Thread*.cpp codec/encoder/core/src/wels_task_*.cpp)
SOURCES := $(filter-out $(THREADS) %/DllEntry.cpp, \
  $(wildcard codec/common/src/*.cpp codec/encoder/*/src/*.cpp codec/processing/src/*/*.cpp)) runtime.cpp
API := $(dir $(wildcard codec/api/*/codec_api.h))
FLAGS := -fno-exceptions -fno-rtti -fno-threadsafe-statics -fno-strict-aliasing -nostdinc++ -D_WASI_EMULATED_SIGNAL \
  $(addprefix -I,$(RECIPES)single_thread $(RECIPES)h264_encoder $(API) codec/processing/interface codec/processing/src/common \
  $(wildcard codec/common/inc codec/encoder/*/inc))

# Only the encoder.
$(OUT)/lib/libopenh264.a: $(SOURCES:.cpp=.o)
	$(WASM_AR) rcs $@ $^
	cp -r $(API) $(OUT)/include/wels

vpath runtime.cpp $(RECIPES)h264_encoder
%.o: %.cpp | use_kernels
	$(WASM_CC) $(WASM_FLAGS) -O2 -DNDEBUG -w $(FLAGS) -c $< -o $@

# There is no log, as in ffmpeg.mk, and no clock, as in no_clock.h.
fit_wasi:
	sed -i 's/^void WelsLog (/void (WelsLog) (/' codec/common/src/utils.cpp
	printf '\n#define WelsLog(...) ((void)0)\n' >>codec/common/inc/utils.h
	sed -i 's/gettimeofday (&tv_date, NULL)/tv_date = {}/' codec/common/inc/measure_time.h

# We encode one layer of a camera's pictures, on one thread. The edits tell the compiler so, which removes what the other uses need.
drop_other_uses: fit_wasi
	sed -i -E -e 's/[][A-Za-z_>.-]*\biUsageType == SCREEN_CONTENT_REAL_TIME/& \&\& false/' -e 's/iMultipleThreadIdc > 1/& \&\& false/' \
	  codec/encoder/core/src/*.cpp
	sed -i -E '/new C(Denoiser|ScrollDetection|Downsampling|BackgroundDetection|AdaptiveQuantization|ComplexityAnalysisScreen|ImageRotating)|= BuildSceneChange/d' \
	  codec/processing/src/common/WelsFrameWork.cpp

# In the file $2, puts the kernels of h264_encoder/$1.h where OpenH264 would put assembly. $3 has pairs of its names and ours.
use = sed -i -e '1i \\\#include "$1.h"' $(foreach pair,$3,-e 's/= *$(subst =,_c;/= ,$(pair));/') codec/$2.cpp
SHAPES := 16x16 16x8 8x16 8x8

use_kernels: drop_other_uses
	$(call use,differences,encoder/core/src/sample,WelsSampleSatd4x4=satd<4$(,)4> $(foreach shape,$(SHAPES), \
	  $(addsuffix <$(subst x,$(,),$(shape))>,WelsSampleSad$(shape)=sad WelsSampleSatd$(shape)=satd WelsSampleSadFour$(shape)=sads_around)))
	$(call use,differences,processing/src/vaacalc/vaacalculation,VAACalcSad=sads_of_frame)
	$(call use,residuals,encoder/core/src/encode_mb_aux,WelsDctT4=transform<4> WelsDctFourT4=transform<8> \
	  WelsQuant4x4=quantize<1> WelsQuantFour4x4=quantize<4> WelsQuantFour4x4Max=quantize_and_find_largest \
	  WelsGetNoneZeroCount=count_coefficients WelsCalculateSingleCtr4x4=weigh_runs \
	  WelsCopy16x16=copy_block<16$(,)16> WelsCopy16x8=copy_block<16$(,)8> WelsCopy8x16=copy_block<8$(,)16> WelsCopy8x8=copy_block<8$(,)8>)
	$(call use,residuals,encoder/core/src/decode_mb_aux,WelsIDctT4Rec=reconstruct<4> WelsIDctFourT4Rec=reconstruct<8> \
	  WelsDequant4x4=dequantize<1> WelsDequantFour4x4=dequantize<4>)
	$(call use,interpolation,common/src/mc,McHorVer20=half_right McHorVer02=half_down McHorVer22=half_both \
	  PixelAvg=average_blocks McLuma=move_luma McChroma=move_chroma)
	$(call use,edges,encoder/core/src/deblocking,$(foreach way,V=false H=true, \
	  $(foreach kind,LumaLt4=luma_edge LumaEq4=intra_luma_edge ChromaLt4=chroma_edges ChromaEq4=intra_chroma_edges, \
	  Deblock$(subst =,$(firstword $(subst =, ,$(way)))=,$(kind))<$(lastword $(subst =, ,$(way)))>)))

, := ,
