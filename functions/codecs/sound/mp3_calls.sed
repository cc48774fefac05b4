# Has LAME call the kernels in this folder in place of its own loops.

/^ *quantize_xrpow(xr,/c quantize_lines(xr, gi->max_nonzero_coeff + 1, IPOW20(gi->global_gain), ix); \
  memset(ix + gi->max_nonzero_coeff + 1, 0, (575 - gi->max_nonzero_coeff) * sizeof *ix);
s/= ix_max(/= highest_level(/
/^count_bit_ESC(/,/^}/ {
  /^    do {/,/^    } while/c sum = count_with_escapes(ix, end, largetbl, linbits);
}
/^noquant_count_bits(/,/^}/ {
  s/for (; i > 1; i -= 2)/for (i = skip_zeros(ix, i); i > 1; i -= 2)/
  /for (; i > 3; i -= 4)/,/^    }/c i = count_quadruples(ix, i, t32l, &a1, &a2);
}
/^init_xrpow_core_c(/,/^}/ {
  /^    for (/,/^    }/c *sum = to_power_three_quarters(cod_info->xr, upper + 1, xrpow, &cod_info->xrpow_max);
}
/^amp_scalefac_bands(/,/^}/ {
  /for (l = -width/,/^        }/c amplify_lines(xrpow + j - width, width, ifqstep34, &cod_info->xrpow_max);
}
/^calc_noise_core_c(/,/^}/ {
  /else if (j > cod_info->big_values)/,/startline = j;/c else noise = squared_error(cod_info->xr + j, ix + j, l, pow43, step), j += 2 * l; *startline = j;
}

/^vbrpsy_compute_masking_l(/,/^}/ {
  /^    k = 0;/c FLOAT masking[CBANDS]; int totals[CBANDS + 1]; \
    spread_masking(gdl->s3, gdl->s3ind, gdl->npart, eb_l, mask_idx_l, tab, tab_mask_add_delta, masking, totals);
  /dd = mask_idx_l\[kk\];/,/^        }/c dd = totals[last + 1] - totals[kk]; dd_n = last + 1 - kk; ecb = masking[b];
}
/^vbrpsy_compute_fft_l(/,/^}/ {
  /for (j = BLKSIZE - 1;/,/^        }/c to_mid_and_side(wsamp_l[0], wsamp_l[1], BLKSIZE, sqrt2_half);
  /for (j = BLKSIZE . 2 - 1;/,/totalenergy += /c { FLOAT totalenergy = to_energies(*wsamp_l, fftenergy);
}
/^vbrpsy_attack_detection(/,/^}/ {
  /for (i = 0; i < 576;/,/^        }/c high_pass(firbuf, fircoef, ns_hpfsmpl[chn]);
  /for (i = 0, j = 576;/,/^            }/c to_mid_and_side(ns_hpfsmpl[0], ns_hpfsmpl[1], 576, 1);
  /for (; pf < pfe;/,/ p = fabs/c p = peak_of_64(pf, p); pf = pfe;
}

s/fft_fht = fht;/fft_fht = finish_transform;/
/^window_subband(/,/^}/ {
  /for (i = -15;/,/^    }/c apply_window(x1, x2, enwindow, a); wp += 15 * 18; x1 -= 15;
}
