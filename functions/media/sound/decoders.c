#include "sound/decoders.h"

#include "io/ffmpeg.h"

#define ADPCM(ID, name) case AV_CODEC_ID_ADPCM_##ID: return FFMPEG_DECODER(adpcm_##name)
#define PCM(ID, name) case AV_CODEC_ID_PCM_##ID: return FFMPEG_DECODER(pcm_##name)
#define PCM_IN_BOTH_ORDERS(ID, name) PCM(ID##LE, name##le); PCM(ID##BE, name##be)

const AVCodec *find_sound_decoder(enum AVCodecID codec) {
  switch (codec) {
    case AV_CODEC_ID_AAC: return PATENTED_DECODER(aac, aac);
    case AV_CODEC_ID_AAC_LATM: return PATENTED_DECODER(aac, aac_latm);
    case AV_CODEC_ID_AC3: return FFMPEG_DECODER(ac3);
    case AV_CODEC_ID_EAC3: return PATENTED_DECODER(eac3, eac3);
    case AV_CODEC_ID_AMR_NB: return PATENTED_DECODER(amr, amrnb);
    case AV_CODEC_ID_AMR_WB: return PATENTED_DECODER(amr, amrwb);
    case AV_CODEC_ID_MP2: return FFMPEG_DECODER(mp2float);
    case AV_CODEC_ID_MP3: return FFMPEG_DECODER(mp3float);
    case AV_CODEC_ID_VORBIS: return FFMPEG_DECODER(vorbis);
    case AV_CODEC_ID_OPUS: return FFMPEG_DECODER(opus);
    case AV_CODEC_ID_FLAC: return FFMPEG_DECODER(flac);
    case AV_CODEC_ID_ALAC: return FFMPEG_DECODER(alac);
    ADPCM(IMA_WAV, ima_wav); ADPCM(IMA_QT, ima_qt); ADPCM(MS, ms); ADPCM(YAMAHA, yamaha); ADPCM(G722, g722); ADPCM(G726, g726);
    PCM(U8, u8); PCM(S8, s8); PCM(ALAW, alaw); PCM(MULAW, mulaw); PCM(BLURAY, bluray); PCM(DVD, dvd);
    PCM_IN_BOTH_ORDERS(S16, s16); PCM_IN_BOTH_ORDERS(S24, s24); PCM_IN_BOTH_ORDERS(S32, s32); PCM_IN_BOTH_ORDERS(S64, s64);
    PCM_IN_BOTH_ORDERS(U16, u16); PCM_IN_BOTH_ORDERS(U24, u24); PCM_IN_BOTH_ORDERS(U32, u32);
    PCM_IN_BOTH_ORDERS(F32, f32); PCM_IN_BOTH_ORDERS(F64, f64);
    default: return NULL;
  }
}
