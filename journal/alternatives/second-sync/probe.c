#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
#define M 5
#define N 200000
static double now(clockid_t c){struct timespec t;clock_gettime(c,&t);return t.tv_sec*1e6+t.tv_nsec/1e3;}
static double lat[M][N],cpu[M];static int n[M];static pthread_mutex_t mu=PTHREAD_MUTEX_INITIALIZER;static double t0,secs;
static int mk(int i,const char*k,int mb){char p[99];sprintf(p,"p%s%d",k,i);int f=open(p,O_RDWR|O_CREAT,0600);static char z[4096];for(int j=0;j<mb;j++)pwrite(f,z,4096,j*4096L);fsync(f);unlink(p);return f;}
static void*run(void*a){int i=(long)a,l=mk(i,"l",2048),s=mk(i,"s",40);char b[3000];memset(b,i+1,3000);long off=1<<18,k=0;
while(now(CLOCK_MONOTONIC)<t0)usleep(1000);
for(;;){double t=now(CLOCK_MONOTONIC),c=now(CLOCK_THREAD_CPUTIME_ID);if(t>t0+secs*1e6)break;int m=(int)((t-t0)/1e5)%M;k^=1;
pwrite(l,b,3000,off);off+=3000;if(off>8e6)off=1<<18;
if(m!=4)pwrite(l,b,3000,4096+k*65536);
if(m==0){fdatasync(l);pwrite(s,b,16,8192);}
if(m==1){fdatasync(l);pwrite(s,b,16,8192);fdatasync(s);}
if(m==2||m==4){pwrite(s,b,3000,12288+k*65536);sync_file_range(s,0,0,SYNC_FILE_RANGE_WRITE);fdatasync(l);fdatasync(s);}
if(m==3){pwrite(s,b,3000,12288+k*65536);sync_file_range(l,0,0,SYNC_FILE_RANGE_WRITE);sync_file_range(s,0,0,7);fdatasync(l);}
double d=now(CLOCK_MONOTONIC)-t;c=now(CLOCK_THREAD_CPUTIME_ID)-c;pthread_mutex_lock(&mu);lat[m][n[m]++]=d;cpu[m]+=c;pthread_mutex_unlock(&mu);usleep(400);}return 0;}
static int cmp(const void*a,const void*b){return *(double*)a>*(double*)b?1:-1;}
int main(int c,char**v){int w=atoi(v[1]);secs=atof(v[2]);t0=now(CLOCK_MONOTONIC)+1e6;pthread_t t[64];for(long i=0;i<w;i++)pthread_create(t+i,0,run,(void*)i);for(int i=0;i<w;i++)pthread_join(t[i],0);
const char*nm[]={"one sync","then count","echo in state too, two syncs","the same, one flush (bound)","echo only in state"};
for(int m=0;m<M;m++){qsort(lat[m],n[m],8,cmp);printf("%-32s n %6d p50 %5.0f p90 %5.0f cpu %4.0f\n",nm[m],n[m],lat[m][n[m]/2],lat[m][n[m]*9/10],cpu[m]/n[m]);}}
